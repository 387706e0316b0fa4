// Happens: an alarm reports a call's timeout to another object and throws. From its third attempt it leaves that call out and returns, and is failed for that each time.
// Should: it gives up. (With --control it reports nothing. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

// For each alarm, the callees that are in trouble during its first attempt.
const CASES = { 'gives-up-reports': ['card'] };
const CONTROLS = { 'gives-up': ['card'] };

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Purchase.java', tree)] });
  const get = (name, what) => must(read(b, `purchase/${name}/${what}`)), call = (name, method, args) => must(write(b, `purchase/${name}/${method}`, args));
  const found = [];
  await Promise.all(Object.entries(control ? CONTROLS : { ...CONTROLS, ...CASES }).map(async ([way, troubled]) => {
    for (const it of troubled) await call(`${way}-${it}`, 'suffer', { what: 'slow' });
    await call(way, 'begin', { way });
    await until(30, async () => / yet/.test(await get(way, 'lastFailure')), 'a first attempt');
    await until(25, () => get(way, 'count'));
    const [done, stock, card, invoice] = await Promise.all(['', '-stock', '-card', '-invoice'].map(it => get(way + it, 'count')));
    say(`${way}: ${JSON.stringify({ done, stock, card, invoice })}, ${await get(way, 'lastFailure')}`);
    if (done !== 1) found.push(way);
  }));
  if (found.length) defect(`after 25 s, these alarms have not taken effect: ${found.join(', ')}`);
  return 'each alarm did as it should';
});
