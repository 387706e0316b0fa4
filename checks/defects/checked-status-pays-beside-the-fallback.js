// Happens: an alarm sends an invoice unless a card says "paid", and throws because of another callee's rejection. Once the card recovers, it is charged too.
// Should: only the invoice is sent. (With --control the fallback stands in the catch block. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

// For each alarm, the callees that are in trouble during its first attempt.
const CASES = { 'by-status': ['stock', 'card'] };
const CONTROLS = { 'in-the-catch': ['stock', 'card'] };

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Purchase.java', tree)] });
  const get = (name, what) => must(read(b, `purchase/${name}/${what}`)), call = (name, method, args) => must(write(b, `purchase/${name}/${method}`, args));
  const found = [];
  await Promise.all(Object.entries(control ? CONTROLS : { ...CONTROLS, ...CASES }).map(async ([way, troubled]) => {
    for (const it of troubled) await call(`${way}-${it}`, 'suffer', { what: 'rejects' });
    await call(way, 'begin', { way });
    await until(30, async () => / yet/.test(await get(way, 'lastFailure')), 'a first attempt');
    for (const it of troubled) await call(`${way}-${it}`, 'suffer', { what: '' });
    await until(25, () => get(way, 'count'));
    const [done, stock, card, invoice] = await Promise.all(['', '-stock', '-card', '-invoice'].map(it => get(way + it, 'count')));
    say(`${way}: ${JSON.stringify({ done, stock, card, invoice })}, ${await get(way, 'lastFailure')}`);
    if (card + invoice > 1) found.push(way);
  }));
  if (found.length) defect(`both the card and the invoice were charged: ${found.join(', ')}`);
  return 'each alarm did as it should';
});
