// Happens: a and b are the only voters. a's table files are damaged and b has an old disk. a lends c its sound log, so c has every write, yet the shard waits for good, and vouch gives those writes up.
// Should: the shard goes on from c's log with no operator, as it does when there are three voters (--control), or when both of the two are damaged.
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, write, read, must, show, request } = require('./lib');
const { copyDisk, outvoted } = require('./lib/voters');
const fs = require('fs'), path = require('path');

check(async () => {
  const flags = ['--partitions', '1', '--checkpoint-bytes', '60000', '--shrink-after', control ? '10m' : '5s'];
  const cluster = await Cluster.start(THREE_NODES, { flags, heap: '384m' });
  const { a, b, c } = cluster;
  let total = 0;
  const add = count => together(count, async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; });
  await add(1);
  const shard = await cluster.shardOf('counter/x'), folder = node => `${node.data}/groups/${shard}`;
  const segments = node => fs.readdirSync(`${folder(node)}/log`).map(name => parseInt(name)).sort((x, y) => x - y);
  const putOldDiskBack = copyDisk(b);
  say("b's disk is copied. Writing until a has cut its log twice");
  for (let cuts = 0; cuts < 2; cuts++) for (const first = segments(a)[0]; segments(a)[0] === first;) await add(10);
  await sleep(1000);

  await c.kill();
  await (control ? sleep(8000) : outvoted(c, a, 40));
  await add(20);
  await Promise.all([a.kill(), b.kill()]);
  if (segments(a)[0] >= segments(c).at(-1)) throw new Error("a's log does not reach back to c's");
  say(`${total} is acknowledged. a and b crash, a's table files are damaged, b gets its old disk, and all three start`);
  for (const name of fs.readdirSync(folder(a), { recursive: true }).filter(name => name.endsWith('.sst'))) {
    const file = path.join(folder(a), name);
    fs.writeFileSync(file, Buffer.alloc(fs.statSync(file).size, 7));
  }
  putOldDiskBack();
  for (const node of [a, b, c]) node.start();
  const answer = await read(c, 'counter/x/get', { seconds: 60 });
  if (answer.body === total) return 'nothing was lost, and no operator was needed';
  if (answer.status === 200) defect(`${total} was acknowledged, and a quorum read gets ${show(answer)}`);

  const saidBy = async node => (await request(node, 'GET', '/readyz')).text.split('\n').find(line => line.startsWith(`group ${shard}`));
  for (const node of [a, b, c]) say(`${node.id}: ${await saidBy(node)}`);
  for (const node of [a, b]) await node.vouch();
  const vouched = await read(c, 'counter/x/get', { seconds: 25 });
  say(`c: ${await saidBy(c)}`);
  defect(`${total} was acknowledged, and after 60 s a read gets ${show(answer)}. After the vouch that a and b ask for, it gets ${show(vouched)}`);
});
