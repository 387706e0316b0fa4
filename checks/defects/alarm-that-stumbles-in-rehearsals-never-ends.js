// Happens: an alarm reads a balance after a payment, takes the first of a list, or checks a receipt. After a callee's short trouble it fails for ever.
// Should: each alarm takes effect. (With --control they do not look at these results. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const CONTROLS = { 'reads-count': 'rejects', 'ignores-list': 'slow', 'gives-up': 'slow' };
const CASES = { 'reads-balance': 'rejects', 'uses-list': 'slow', 'gives-up-checked': 'slow' };

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Order.java', tree)] });
  const get = (name, what) => must(read(b, `order/${name}/${what}`)), call = (name, method, args) => must(write(b, `order/${name}/${method}`, args));
  const found = [];
  await Promise.all(Object.entries(control ? CONTROLS : { ...CONTROLS, ...CASES }).map(async ([way, what]) => {
    await call(`${way}-a`, 'suffer', { what });
    await call(way, 'begin', { way });
    await until(30, async () => /not ready|no tickets|could not pay/.test(await get(way, 'lastFailure')), 'a first attempt');
    if (!way.startsWith('gives-up')) await call(`${way}-a`, 'suffer', { what: '' });
    await until(25, () => get(way, 'count'));
    const counts = await Promise.all(['', '-a', '-b'].map(it => get(way + it, 'count')));
    say(`${way}: the counts of the alarm and its callees are ${counts}`);
    if (counts[0] !== 1) found.push(way);
  }));
  if (found.length) defect(`after 25 s, these alarms have not taken effect: ${found.join(', ')}`);
  return 'each alarm took effect';
});
