// With certificates, a store that is upgraded from d105f5d5 lets no new name be written in its shard while a partition of the directory has only old stores.
// New names should be served throughout an upgrade. It needs OLD_TREE, a built checkout of d105f5d5. With --control the nodes have no certificates.
const { check, defect, control, say, sleep, until, together, Cluster, request, write, must, show } = require('./lib');
const { certificate } = require('./lib/secured');

const LAYOUT = { a: 'coordinator', b: 'coordinator', c: 'coordinator', a1: 'store', b1: 'store', c1: 'store', d1: 'store' };

check(async () => {
  if (!process.env.OLD_TREE) throw new Error('this check needs OLD_TREE, the path of a built checkout of d105f5d5');
  const cluster = await Cluster.start({}, { tree: process.env.OLD_TREE, heap: '384m', flags: ['--partitions', '1', '--initial-stores', '4'] });
  const add = async (id, roles) => Object.assign(cluster.add(id, roles), { ownFlags: control ? [] : ['--tls-dir', await certificate(id, roles)] });
  for (const [id, roles] of Object.entries({ ...LAYOUT, a2: 'edge,host' })) await add(id, roles);
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  const groups = async () => (await request(cluster.a2, 'GET', '/v1/admin/shards')).body;
  await sleep(12000);

  const partition = (await groups()).find(group => group.kind === 'partition');
  const store = cluster.nodes.find(node => node.roles === 'store' && !partition.replicas.includes(node.id)), region = store.id[0];
  const front = await add(`${region}3`, 'edge,host');
  await front.start().ready();
  await must(write(front, 'counter/before/add', { by: 1 }));

  for (const node of [cluster.a, cluster.b, cluster.c, store]) {
    await node.kill('SIGTERM');
    await node.start({ tree: '.' }).ready();
    say(`${node.id} runs this build`);
  }
  await until(40, async () => (await groups())?.some?.(group => group.kind === 'shard' && group.leader === store.id), `${store.id} to lead its shard`);
  await must(write(front, 'counter/before/add', { by: 1 }));

  const answers = await together(4, i => write(front, `counter/new${i}/add`, { by: 1 }, { seconds: 40 }));
  const failed = answers.filter(answer => answer.status !== 200);
  if (failed.length) defect(`${failed.length} of 4 new names in region ${region} could not be written for 40 s: ${show(failed[0])}`);
  return 'new names were written while both builds ran';
});
