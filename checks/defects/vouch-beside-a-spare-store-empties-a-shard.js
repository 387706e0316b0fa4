// Happens: a1 and b1 are the only voters. b1 is lost for good, a1's table files are damaged, and c1 gets every write from a1's former log. The coordinator gives b1's seat to a spare store. After `vouch`, a1 and the spare elect a leader with an empty log, and the shard reads 0.
// Should: the shard goes on from c1's log, with every write, as it does without the spare store (--control).
const { check, defect, control, say, sleep, together, Cluster, STORES_APART, write, read, must, show, request } = require('./lib');
const { outvoted, groupsAt } = require('./lib/voters');
const fs = require('fs');

check(async () => {
  const flags = ['--partitions', '1', '--checkpoint-bytes', '160000', '--shrink-after', '5s', '--repair-after', '20s'];
  const cluster = await Cluster.start(STORES_APART, { flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, a1, b1, c1 } = cluster;
  let total = 0;
  const add = async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; };
  await add();
  const shard = await cluster.shardOf('counter/x'), folder = `${a1.data}/groups/${shard}`;
  const isLogCut = () => fs.readdirSync(`${folder}/log`).every(name => parseInt(name) > 1);
  const statusOf = async store => (await request(store, 'GET', '/readyz')).text.split('\n').find(line => line.startsWith(`group ${shard}`)) ?? '';
  while (!isLogCut()) await together(20, add);
  await sleep(1500);
  await c1.kill();
  await outvoted(c1, a, 30);
  for (let i = 0; i < 30; i++) await add();

  say(`${total} is acknowledged, the last 30 without c1. b1 is lost for good, and a1 restarts with damaged table files`);
  await Promise.all([a1.kill(), b1.kill()]);
  for (const name of fs.readdirSync(folder, { recursive: true })) if (name.endsWith('.sst')) fs.writeFileSync(`${folder}/${name}`, Buffer.alloc(100, 7));
  const stores = [a1, c1, ...control ? [] : [cluster.add('b2', 'store')]].map(store => store.start());
  await sleep(35000);
  say(`the map has ${(await groupsAt(a)).find(group => group.id === shard).replicas}`);

  // The operator follows docs/failures.md, "Two voters".
  for (let round = 0; round < 5; round++) {
    if (round === 2) {
      say('b1 starts with an empty disk');
      b1.wipe();
      stores.push(b1.start());
      await sleep(10000);
    }
    for (const store of stores) {
      const status = await statusOf(store);
      say(`${store.id}: ${status}`);
      if (status.includes('tenure vouch')) await must(store.vouch());
    }
    const answer = await read(a, 'counter/x/get', { seconds: 15 });
    if (answer.body === total) return 'nothing was lost';
    if (answer.status === 200) defect(`${total} was acknowledged, and a quorum read gets ${show(answer)}. c1: ${await statusOf(c1)}`);
  }
  defect('the shard still waits');
});
