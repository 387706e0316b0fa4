// Once a table had been merged, a row whose index was not in the cache passed for an empty one. A lookup of such a name ended its store.
// Every name should keep its value, and no node should end.
const { check, defect, say, together, Cluster, THREE_NODES, write, read, must, show } = require('../lib');

const NAMES = 4000, AT_ONCE = 40, nameOf = i => `counter/${String(i).padStart(5, '0')}${'x'.repeat(200)}`;

check(async () => {
  const flags = ['--partitions', '1', '--checkpoint-bytes', '16384', '--cache-bytes', '1000000', '--warm-up=false'];
  const cluster = await Cluster.start(THREE_NODES, { flags, heap: '512m' }), { a, b, nodes } = cluster;
  const forEachName = action => together(AT_ONCE, async first => { for (let i = first; i < NAMES; i += AT_ONCE) await action(i); });
  const requireAlive = () => nodes.filter(node => !node.alive).forEach(node => defect(`${node.id} ended: ${node.lastWords}`));
  await forEachName(async i => {
    const answer = await write(a, `${nameOf(i)}/add`, { by: i + 1 });
    requireAlive();
    await must(answer);
  });
  say(`${NAMES} names are written`);

  // This edge has no hints, so it asks the directory for each.
  await forEachName(async i => {
    const answer = await read(b, `${nameOf(i)}/get`);
    requireAlive();
    if (answer.body !== i + 1) defect(`name ${i} has ${show(answer)} in place of ${i + 1}`);
  });
  return 'every name has kept its value, and no node has ended';
});
