// Happens: an alarm pays the accounts that are ready, checks each result against a limit or for an error, and throws if one is not ready. It fails for ever, even once all are ready.
// Should: it pays each account once, and takes effect. (With --control all are ready from the start. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const WAYS = ['error-code', 'budget', 'credit-limit', 'complaints'];

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Diner.java', tree)] });
  const get = (name, what) => must(read(b, `diner/${name}/${what}`)), call = (name, method, args) => must(write(b, `diner/${name}/${method}`, args));
  const found = [];
  await Promise.all(WAYS.map(async way => {
    for (const it of ['a', 'c']) await call(`${way}-${it}`, 'suffer', { what: control ? '' : 'rejects' });
    await call(way, 'begin', { way });
    await until(30, () => get(`${way}-b`, 'count'), 'a first attempt');
    for (const it of ['c', 'a']) await call(`${way}-${it}`, 'suffer', { what: '' });
    await until(35, () => get(way, 'count'));
    const [done, paid] = await Promise.all(['', '-a'].map(it => get(way + it, 'count')));
    say(`${way}: the alarm took effect ${done} times, and the first account was paid ${paid} times`);
    if (done !== 1 || paid !== 1) found.push(way);
  }));
  if (found.length) defect(`these alarms never went on: ${found.join(', ')}`);
  return 'all alarms took effect';
});
