// Happens: b1 is lost for good, and a1's table files are damaged. a1 sends its former log to c1, over a link on which that takes half a minute. An operator vouches meanwhile, and the shard goes on without the last writes.
// Should: it goes on once that log has arrived, with every write.
const { check, defect, say, sleep, together, until, Cluster, STORES_APART, write, read, must, show, request } = require('./lib');
const { logBytes } = require('./lib/voters');
const fs = require('fs');

check(async () => {
  const flags = ['--partitions', '1', '--checkpoint-bytes', '600000', '--shrink-after', '1h'];
  const cluster = await Cluster.start(STORES_APART, { flags, heap: '384m -XX:TieredStopAtLevel=1', relayed: true });
  const { a, a1, b1, c1 } = cluster;
  let total = 0;
  const add = async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; };
  await add();
  const shard = await cluster.shardOf('counter/x'), folder = `${a1.data}/groups/${shard}`;
  while (fs.readdirSync(`${folder}/log`).some(name => parseInt(name) === 1)) await together(60, add);
  await sleep(1500);
  await c1.kill();
  const sharedBytes = logBytes(a1, shard);
  while (logBytes(a1, shard) < sharedBytes + 400000) {
    if (logBytes(a1, shard) < sharedBytes) throw new Error("a1's log was cut again");
    await together(60, add);
  }

  say(`${total} is acknowledged. b1 is lost for good, and a1 restarts with damaged table files`);
  await Promise.all([a1.kill(), b1.kill()]);
  for (const name of fs.readdirSync(folder, { recursive: true })) if (name.endsWith('.sst')) fs.writeFileSync(`${folder}/${name}`, Buffer.alloc(100, 7));
  cluster.bytesPerSecond = 15000;
  const stores = [a1.start(), c1.start()];
  await until(60, () => fs.existsSync(`${folder}.damaged`), 'a1 to set its replica aside');
  for (const store of stores) await until(60, async () => (await request(store, 'GET', '/readyz')).text.match(`group ${shard}.*from b1,`), `${store.id} to wait for b1 alone`);
  for (const store of stores) await must(store.vouch());
  say('both are vouched for');
  await sleep(35000);
  cluster.bytesPerSecond = 0;

  const answer = await read(a, 'counter/x/get', { seconds: 45 });
  if (answer.body !== total) defect(`${total} was acknowledged, and a quorum read gets ${show(answer)}`);
  return 'nothing was lost';
});
