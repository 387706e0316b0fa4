// Happens: twelve objects keep taking turns of 15 MB, on stores with heaps of 256 MiB, one of which is paused for a while. A store runs out of memory, and halts.
// Should: writes may wait or be refused, but no node ends.
const { check, defect, say, sleep, until, together, Cluster, jar, request, write } = require('../lib');

check(async () => {
  const cluster = await Cluster.start({}, { heap: '2g', flags: ['--partitions', '1', '--warm-up=false'], apps: [await jar(`${__dirname}/types/Archive.java`)] });
  const stores = ['a', 'b', 'c'].map(id => cluster.add(id, 'store,coordinator')), paused = stores[2];
  const fronts = ['a2', 'b2'].map(id => cluster.add(id, 'edge,host'));
  fronts.forEach(node => node.start());
  cluster.heap = '256m';
  stores.forEach(node => node.start());
  await Promise.all(cluster.nodes.map(node => node.ready()));

  const end = Date.now() + 60_000, ended = () => cluster.nodes.filter(node => !node.alive);
  let saved = 0;
  const load = together(12, async writer => {
    for (let i = 0; Date.now() < end && !ended().length; i++) {
      const answer = await write(fronts[writer % 2], `archive/o${writer}/store`, { name: `part${i % 2}`, count: 15, bytes: 1e6 }, { seconds: 20 });
      if (answer.status === 200) saved++;
    }
  });
  await sleep(20_000);
  say('c is paused for 15 s');
  paused.child.kill('SIGSTOP');
  await sleep(15_000);
  paused.child.kill('SIGCONT');
  await load;
  await until(90, async () => ended().length || (await request(paused, 'GET', '/readyz', { timeout: 2000 })).status === 200, 'c to be ready');
  if (ended().length) defect(ended().map(node => `${node.id} has ended (${node.lastWords})`).join(', and '));
  if (!saved) throw new Error('no turn was saved');
  return `${saved} turns were saved, and every node runs`;
});
