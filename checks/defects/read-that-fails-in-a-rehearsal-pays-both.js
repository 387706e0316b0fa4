// Happens: a card is closed, so an alarm pays by another, and throws for another reason. The first card opens, and for a while a read between the two payments times out or fails. Both cards are charged.
// Should: only the second card is charged. (With --control the read never fails. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const WAYS = ['slow', 'fails', 'rejects', 'cycle'];

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Settler.java', tree)] });
  const get = (name, what) => must(read(b, `settler/${name}/${what}`)), call = (name, method, args) => must(write(b, `settler/${name}/${method}`, args));
  const found = [];
  await Promise.all(WAYS.map(async way => {
    const set = (it, what) => call(`${way}-${it}`, 'suffer', { what });
    for (const [it, what] of [['a', 'closed'], ['gate', 'closed'], ['b', ''], ['risk', '']]) await set(it, what);
    await call(way, 'begin', { way });
    await until(30, async () => /closed/.test(await get(way, 'lastFailure')), 'a first attempt');
    if (!control) await set('risk', way);
    await set('a', '');
    await until(8, () => get(`${way}-a`, 'count'));
    await set('risk', '');
    await set('gate', '');
    await until(25, () => get(way, 'count'));
    const [done, first, second] = await Promise.all(['', '-a', '-b'].map(it => get(way + it, 'count')));
    say(`${way}: the alarm took effect ${done} times, the first card paid ${first} times, and the second ${second} times`);
    if (first > 0) found.push(way);
  }));
  if (found.length) defect(`both cards were charged: ${found.join(', ')}`);
  return 'the first card was not charged';
});
