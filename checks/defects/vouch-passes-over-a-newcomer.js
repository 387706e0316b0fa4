// Happens: c1 is lost, and its successor c2 is catching up, when a1 and b1 lose their disks. c2 has the only copy of the shard, but no log names it as a voter. After `vouch` the shard goes on without that copy.
// Should: the shard goes on from c2's log, with every write that c2 had.
const { check, defect, say, together, until, Cluster, STORES_APART, write, read, must, show, request } = require('./lib');
const { logBytes } = require('./lib/voters');

check(async () => {
  const flags = ['--partitions', '1', '--shrink-after', '1h', '--repair-after', '10s'];
  const cluster = await Cluster.start(STORES_APART, { flags, heap: '384m -XX:TieredStopAtLevel=1', relayed: true });
  const { a, a1, b1, c1 } = cluster;
  let total = 0;
  const add = async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; };
  await add();
  const shard = await cluster.shardOf('counter/x');
  await c1.kill();
  for (let i = 0; i < 30; i++) await add();
  const copied = total, copiedBytes = logBytes(a1, shard);
  while (logBytes(a1, shard) < copiedBytes + 500000) await together(30, async () => { for (let i = 0; i < 10; i++) await add(); });

  say(`${total} is acknowledged. c2 takes the seat of c1 over a slow link`);
  cluster.bytesPerSecond = 40000;
  const c2 = cluster.add('c2', 'store').start();
  await until(90, () => logBytes(c2, shard) > copiedBytes + 20000, `c2 to have the first ${copied} writes`);
  await Promise.all([a1.kill(), b1.kill()]);
  cluster.bytesPerSecond = 0;

  say('a1 and b1 start with empty disks, and are reached without the relay');
  for (const store of [a1, b1]) { store.wipe(); store.advertised = store.port; store.start(); }
  // The operator gives up only c1. A relay that is short of cores may join the others late.
  const statusOf = async store => (await request(store, 'GET', '/readyz')).text;
  await until(70, async () => (await Promise.all([a1, b1].map(statusOf))).every(it => it.includes('tenure vouch') && !/hear from (a1|b1|c2|c1 and)|Opening/.test(it)), 'the stores to hear each other');
  for (let round = 0; round < 5; round++) {
    for (const store of [a1, b1, c2]) {
      if ((await statusOf(store)).includes('tenure vouch')) await must(store.vouch());
    }
    const answer = await read(a, 'counter/x/get', { seconds: 15 });
    if (answer.body >= copied) return `the shard went on from the newcomer's copy, with ${answer.body} writes`;
    if (answer.status === 200) defect(`c2 had at least ${copied} writes, and a quorum read gets ${show(answer)}`);
  }
  defect('the shard still waits');
});
