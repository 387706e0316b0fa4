// Happens: an alarm pays the accounts that are open, and throws if one is left. It fails for ever, even once nothing is in its way.
// Should: it pays each account once, and takes effect. (With --control nothing is in its way from the start. TREE names another build, and WAYS some of the cases.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const WAYS = process.env.WAYS?.split(',') ?? ['closed-and-declined', 'checks-the-ledger', 'reminder', 'stops-on-a-code', 'stops-on-an-error', 'stops-on-errors'];

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Settler.java', tree)] });
  const get = (name, what) => must(read(b, `settler/${name}/${what}`)), call = (name, method, args) => must(write(b, `settler/${name}/${method}`, args));
  const found = [];
  await Promise.all(WAYS.map(async way => {
    const set = (it, what) => call(`${way}-${it}`, 'suffer', { what });
    for (const [it, what] of [['a', 'closed'], ['c', 'declines'], ['b', ''], ['ledger', ''], ['invoice', '']]) await set(it, control ? '' : what);
    await call(way, 'begin', { way });
    await until(30, async () => control || /closed/.test(await get(way, 'lastFailure')), 'a first attempt');
    // The invoice is settled, so its reminder is no longer needed.
    if (!control) await set('invoice', 'closed');
    for (const it of ['c', 'a']) await set(it, '');
    await until(35, () => get(way, 'count'));
    const [done, first, last] = await Promise.all(['', '-a', '-b'].map(it => get(way + it, 'count')));
    say(`${way}: the alarm took effect ${done} times, and the accounts were paid ${first} and ${last} times. Last failure: ${await get(way, 'lastFailure')}`);
    if (done !== 1 || first !== 1 || last !== 1) found.push(way);
  }));
  if (found.length) defect(`these alarms never went on: ${found.join(', ')}`);
  return 'all alarms took effect';
});
