// Happens: a and b are the only voters, and c dies while it catches up. a starts without its volume and b with an old disk. c's log proves that b's is old, yet the shard goes on from c's, without the last writes.
// Should: both voters are known to have forgotten, so the shard waits for a's disk, and then has every write. With b's own disk (--control) it goes on at once.
const { check, defect, control, say, sleep, together, until, Cluster, THREE_NODES, write, read, must, show, request } = require('./lib');
const { copyDisk, logBytes, outvoted, groupsAt } = require('./lib/voters');
const fs = require('fs');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--shrink-after', '5s'], heap: '384m', relayed: true });
  const { a, b, c } = cluster;
  let total = 0;
  const add = async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; };
  await add();
  const shard = await cluster.shardOf('counter/x');
  const bytesIn = node => logBytes(node, shard);

  await c.kill();
  await outvoted(c, a, 40);
  const putOldDiskBack = copyDisk(b), oldBytes = bytesIn(b);
  while (bytesIn(a) < oldBytes + 900000) await together(30, async () => { for (let i = 0; i < 10; i++) await add(); });
  // A leader takes a replica for caught up once it lacks at most 1,000 entries, and many of the writes above share one.
  for (let i = 0; i < 1000; i++) await add();

  say(`${total} is acknowledged. c returns over a slow link, and dies before it has caught up`);
  cluster.bytesPerSecond = 40000;
  c.start();
  await until(60, () => bytesIn(c) > oldBytes + 20000, "c's log to pass b's old one");
  await sleep(2500);
  await c.kill();
  cluster.bytesPerSecond = 0;
  for (let i = 0; i < 20; i++) await add();
  if (!(await groupsAt(a)).find(group => group.id === shard)?.onlyVoters) throw new Error('c has got its vote back');

  say(`${total} is acknowledged. a and b crash. a starts without its volume, b with ${control ? 'its own' : 'an old'} disk, and c with its own`);
  await Promise.all([a.kill(), b.kill()]);
  fs.renameSync(a.data, `${a.data}.volume`);
  if (!control) putOldDiskBack();
  for (const node of [a, b, c]) node.start();
  const first = await read(c, 'counter/x/get', { seconds: 45 });
  if (first.body === total) return 'nothing was lost';
  say(`a read gets ${show(first)}. b: ${(await request(b, 'GET', '/readyz')).text.trim()}`);

  say("a's volume is mounted again");
  await a.kill();
  a.wipe();
  fs.renameSync(`${a.data}.volume`, a.data);
  a.start();
  await sleep(10000);
  const second = await read(c, 'counter/x/get', { seconds: 45 });
  if (first.status === 200 || second.body !== total) defect(`${total} was acknowledged, and a quorum read gets ${show(first)}. With a's volume back it gets ${show(second)}`);
  return "the shard waited for a's disk, and nothing was lost";
});
