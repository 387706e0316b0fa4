// An operator gives a voter the learner's folder, starts both stores, and then follows docs/failures.md: waits until no replica says "Not going on", and vouches where status asks.
// Should: the partition goes on with every name. An earlier text lacked the wait, and a word while the stores booted gave the copy up. With --too-early the operator does that.
const { check, defect, say, sleep, together, until, Cluster, STORES_APART, write, read, must, show, request } = require('./lib');
const fs = require('fs');

const NAMES = 30, COPYING_MS = 8000;

check(async () => {
  const flags = ['--partitions', '1', '--shrink-after', '1h'];
  const cluster = await Cluster.start({ ...STORES_APART, d1: 'store' }, { flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { nodes } = cluster, partition = async () => (await must(cluster.admin('GET', 'shards'))).find(group => group.kind === 'partition');
  await until(40, async () => (await partition()).learners.length, 'a learner');
  await must(write(nodes[0], 'counter/first/add', { by: 1 }));
  const { id, replicas, learners } = await partition();
  const learner = cluster[learners[0]], voters = replicas.map(name => cluster[name]), [one, other, laggard] = voters;
  const folderOn = store => `${store.data}/groups/${fs.readdirSync(`${store.data}/groups`).find(name => new RegExp(`^${id}(-\\d+)?$`).test(name))}`;
  const statusOf = async store => (await request(store, 'GET', '/readyz')).text ?? '';
  const vouch = store => must(store.vouch());

  await laggard.kill();
  await together(NAMES, i => must(write(nodes[i % 3], `counter/n${i}/add`, { by: 1 })));
  await sleep(2000);
  await Promise.all([one.kill(), other.kill()]);
  const target = folderOn(one);
  for (const store of [one, other]) fs.rmSync(folderOn(store), { recursive: true });
  for (const store of voters) store.start();
  for (const store of voters) await until(60, async () => (await statusOf(store)).includes('which started empty'), 'the voters to hear each other');
  await sleep(5000);
  for (const store of voters) await vouch(store);
  await until(30, async () => (await statusOf(one)).includes(`${learner.id} has entries up to index`), 'the partition to wait for the learner');

  say(`the folder of ${learner.id} is copied to ${one.id}, and both are started`);
  await Promise.all([one.kill('SIGTERM'), learner.kill('SIGTERM')]);
  fs.rmSync(target, { recursive: true });
  fs.cpSync(folderOn(learner), target, { recursive: true });
  await sleep(COPYING_MS);
  for (const store of [one, learner]) store.start();
  await sleep(500);
  if (!process.argv.includes('--too-early')) for (const store of voters) await until(60, async () => !(await statusOf(store)).includes('Not going on'), 'the copy to be heard');
  for (const store of voters) {
    const status = await statusOf(store);
    if (!status.includes('./tenure vouch')) continue;
    say(`${store.id} is vouched for, since it says: ${status}`);
    await vouch(store);
  }

  await sleep(15000);
  await must(write(nodes[0], 'counter/last/add', { by: 1 }));
  for (const store of [one, learner]) say(`${store.id}: ${await statusOf(store)}`);
  const answers = await together(NAMES, i => read(nodes[(i + 1) % 3], `counter/n${i}/get`, { seconds: 15 }));
  const wrong = answers.filter(answer => answer.body !== 1);
  if (wrong.length) defect(`${wrong.length} of ${NAMES} counters were 1, and a quorum read gets ${show(wrong[0])}`);
  return 'the partition went on from the copy with every name';
});
