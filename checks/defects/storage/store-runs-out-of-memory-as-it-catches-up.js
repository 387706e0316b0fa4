// Happens: a store is paused while its three shards each take about 190 MB of small rows. As it catches up, it runs out of memory and halts.
// Should: it takes the log no faster than its heap allows, and turns ready with no operator.
const { check, defect, control, say, until, Cluster, jar, request, write, must } = require('../lib');

const HEAP = process.env.HEAP ?? '256m', TURNS = 2800;

check(async () => {
  // The larger --checkpoint-bytes makes sure that c is sent the log, and not a checkpoint.
  const cluster = await Cluster.start({}, { heap: '512m', flags: ['--partitions', '1', '--warm-up=false', '--checkpoint-bytes', '400000000'], apps: [await jar(`${__dirname}/types/Archive.java`)] });
  const stores = ['a', 'b', 'c'].map(id => cluster.add(id, 'store,coordinator')), c = stores[2];
  const fronts = ['a2', 'b2', 'c2'].map(id => cluster.add(id, 'edge,host'));
  fronts.forEach(node => node.start());
  cluster.heap = HEAP;
  stores.forEach(node => node.start());
  await Promise.all(cluster.nodes.map(node => node.ready()));
  const objects = fronts.flatMap(front => [0, 1].map(i => ({ front, call: `archive/${front.id}-${i}/store` })));
  for (const { front, call } of objects) await must(write(front, call, { name: 'first', count: 1, bytes: 100 }));

  if (!control) c.child.kill('SIGSTOP');
  say('writing turns of 1,000 rows, each about 70 KB');
  await Promise.all(objects.map(async ({ front, call }) => {
    for (let i = 0; i < TURNS / 2; i++) await must(write(front, call, { name: `p${i % 10}`, count: 1000, bytes: 48 }));
  }));
  if (!stores.every(node => node.alive)) throw new Error('a store ended under the load');

  say('the load is over, and c goes on');
  c.child.kill('SIGCONT');
  await until(25, () => !stores.every(node => node.alive));
  await until(90, async () => !stores.every(node => node.alive) || (await request(c, 'GET', '/readyz', { timeout: 2000 })).status === 200, 'c to be ready');
  const ended = stores.filter(node => !node.alive);
  if (ended.length) defect(`after the pause, ${ended.map(node => `${node.id} ended (exit ${node.child.exitCode}: ${node.lastWords})`).join(' and ')}`);
  return 'c is ready, and every node runs';
});
