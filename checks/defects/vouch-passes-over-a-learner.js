// Happens: one voter of a partition is down, and the two others lose their folders of it. Only its learner has the homes of the newest names. After `vouch` the partition goes on without them.
// Should: the partition waits and names the learner. Once that folder has been copied to a voter, it goes on with every name.
const { check, defect, say, sleep, together, until, Cluster, STORES_APART, write, read, must, show, request } = require('./lib');
const fs = require('fs');

const NAMES = 30;

check(async () => {
  const flags = ['--partitions', '1', '--shrink-after', '1h'];
  const cluster = await Cluster.start({ ...STORES_APART, d1: 'store' }, { flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { nodes } = cluster, partition = async () => (await must(cluster.admin('GET', 'shards'))).find(group => group.kind === 'partition');
  await until(40, async () => (await partition()).learners.length, 'a learner');
  await must(write(nodes[0], 'counter/first/add', { by: 1 }));
  const { id, replicas, learners } = await partition();
  const learner = cluster[learners[0]], [one, other, laggard] = replicas.map(name => cluster[name]);
  const folderOn = store => `${store.data}/groups/${fs.readdirSync(`${store.data}/groups`).find(name => new RegExp(`^${id}(-\\d+)?$`).test(name))}`;
  const statusOf = async store => (await request(store, 'GET', '/readyz')).text ?? '';

  await laggard.kill();
  await together(NAMES, i => must(write(nodes[i % 3], `counter/n${i}/add`, { by: 1 })));
  await sleep(2000);
  await Promise.all([one.kill(), other.kill()]);
  const target = folderOn(one);
  for (const store of [one, other]) fs.rmSync(folderOn(store), { recursive: true });
  for (const store of [one, other, laggard]) store.start();
  await until(60, async () => (await statusOf(one)).includes('which started empty'), 'the voters to hear each other');
  await sleep(5000);

  say(`only ${learner.id} has the newest names, and the voters are vouched for`);
  for (const store of [one, other, laggard]) await must(store.vouch());
  const namesLearner = async () => (await statusOf(one)).includes(`${learner.id} has entries up to index`);
  await until(30, async () => await namesLearner() || (await statusOf(learner)).includes('has lost writes'), 'the word to have an effect');
  if (!await namesLearner()) defect(`the partition has gone on without the entries of ${learner.id}`);
  say(await statusOf(one));

  await Promise.all([one.kill(), learner.kill()]);
  fs.rmSync(target, { recursive: true });
  fs.cpSync(folderOn(learner), target, { recursive: true });
  for (const store of [one, learner]) store.start();
  await until(60, async () => (await request(learner, 'GET', '/readyz')).status === 200, 'the learner to follow again');
  await must(write(nodes[0], 'counter/last/add', { by: 1 }));
  for (let i = 0; i < NAMES; i++) {
    const answer = await read(nodes[(i + 1) % 3], `counter/n${i}/get`, { seconds: 15 });
    if (answer.body !== 1) defect(`n${i} was 1, and a quorum read gets ${show(answer)}`);
  }
  return 'the partition waited, and went on from the copy with every name';
});
