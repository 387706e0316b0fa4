// Happens: a card is not ready, so an alarm pays by another, and throws for another reason. Once the first is ready, it is charged too.
// Should: only the second card is charged. (With --control the first never gets ready. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const WAYS = ['accepts', 'word', 'threshold'];

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Order.java', tree)] });
  const get = (name, what) => must(read(b, `order/${name}/${what}`)), call = (name, method, args) => must(write(b, `order/${name}/${method}`, args));
  const found = [];
  await Promise.all(WAYS.map(async way => {
    for (const it of ['a', 'gate']) await call(`${way}-${it}`, 'suffer', { what: 'rejects' });
    await call(way, 'begin', { way });
    await until(30, async () => /closed/.test(await get(way, 'lastFailure')), 'a first attempt');
    if (!control) await call(`${way}-a`, 'suffer', { what: '' });
    await until(6, () => get(`${way}-a`, 'count'));
    await call(`${way}-gate`, 'suffer', { what: '' });
    await until(12, () => get(way, 'count'));
    const [done, first, second] = await Promise.all(['', '-a', '-b'].map(it => get(way + it, 'count')));
    say(`${way}: the alarm took effect ${done} times, the first card paid ${first} times, and the second ${second} times`);
    if (first > 0) found.push(way);
  }));
  if (found.length) defect(`both cards were charged: ${found.join(', ')}`);
  return 'the first card was not charged';
});
