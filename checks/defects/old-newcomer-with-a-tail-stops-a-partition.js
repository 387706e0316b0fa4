// Happens: the stores of a cluster of d105f5d5 lose power, and a partition's leader is gone for good. Only its learner has its last entries, which were never committed, and the map makes that a member. The two other voters come back upgraded, and are vouched for. They wait for those entries, which the old learner cannot pass on.
// Should: the partition goes on, as it does if the learner is upgraded too (--control).
const { check, defect, control, say, sleep, together, until, Cluster, STORES_APART, write, must, show, request } = require('./lib');
const fs = require('fs');

const OLD = process.env.OLD_TREE, NEW = process.env.NEW_TREE ?? '.';

check(async () => {
  if (!OLD) throw new Error('OLD_TREE must name a built checkout of d105f5d5');
  const flags = ['--partitions', '1', '--repair-after', '15s'];
  const cluster = await Cluster.start({ ...STORES_APART, d1: 'store' }, { tree: OLD, flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, nodes } = cluster, partition = async () => (await must(cluster.admin('GET', 'shards'))).find(group => group.kind === 'partition');
  await until(40, async () => (await partition()).learners.length, 'a learner');
  await together(10, i => must(write(a, `counter/n${i}/add`, { by: 1 })));
  await sleep(2000);
  const { id, leader, replicas, learners } = await partition();
  const learner = cluster[learners[0]], followers = replicas.filter(name => name !== leader).map(name => cluster[name]);

  for (const store of followers) store.child.kill('SIGSTOP');
  for (let i = 0; i < 9; i++) write(nodes[i % 3], `counter/t${i}/add`, { by: 1 }, { seconds: 0.5 });
  await sleep(600);
  await Promise.all([cluster[leader], learner, ...followers].map(store => store.kill()));
  const logBytes = store => fs.statSync(`${store.data}/groups/${fs.readdirSync(`${store.data}/groups`).find(name => parseInt(name) === id)}/log/${'1'.padStart(20, 0)}.log`).size;
  if (followers.some(store => logBytes(store) >= logBytes(learner))) throw new Error('the learner is not ahead');

  say(`${leader} is gone for good, and only ${learner.id} has its last entries`);
  for (const store of followers) store.start({ tree: NEW });
  learner.start({ tree: control ? NEW : OLD });
  await until(60, async () => (await partition()).replicas.includes(learner.id), 'the learner to become a member');
  await sleep(10000);
  let answer;
  for (let round = 0; round < 3; round++) {
    for (const store of [...followers, learner]) {
      const status = (await request(store, 'GET', '/readyz')).text;
      say(`${store.id}: ${status.split('\n').find(line => line.startsWith(`group ${id}`))}`);
      if (status.includes('tenure vouch')) await must(store.vouch());
    }
    answer = await write(a, 'counter/new/add', { by: 1 }, { seconds: 15 });
    if (answer.status === 200) return 'the partition takes new names';
  }
  defect(`45 s after vouch, with three of its replicas running, a write to a new name gets ${show(answer)}`);
});
