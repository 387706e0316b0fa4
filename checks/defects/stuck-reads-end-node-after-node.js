// Happens: reads that block for ever, of some hundreds of names, make each host's node exit, with its store and its coordinator.
// Should: no node ends, and writes go on. A host that has lost too many threads stands aside, and others take its objects while there are any.
const { check, defect, control, sleep, together, say, Cluster, THREE_NODES, jar, request, write, must, show } = require('./lib');

check(async () => {
  const { a, b, c, nodes } = await Cluster.start(THREE_NODES, { apps: [await jar('Finder.java')], heap: '4g', flags: ['--host-threads', '1'] });
  await must(write(a, 'finder/innocent/add'));
  const isReady = async node => (await request(node, 'GET', '/readyz')).status === 200;

  let total = 1;
  let unready = [];
  for (let wave = 1; wave <= (control ? 3 : 20) && unready.length < nodes.length; wave++) {
    await together(192, i => request([a, b, c][i % 3], 'GET', `/v1/objects/finder/w${wave}n${i}/find?query=${control ? 'good' : 'bad'}`));
    await sleep(1000);
    const dead = nodes.filter(node => !node.alive);
    if (dead.length) defect(`after ${wave * 192} reads, ${dead.map(node => `${node.id} had ended: ${node.lastWords}`).join('; ')}`);
    const added = await write(b, 'finder/innocent/add');
    if (added.body !== ++total) defect(`after ${wave * 192} reads, write number ${total} gets ${show(added)}`);
    unready = (await Promise.all(nodes.map(async node => await isReady(node) ? [] : [node.id]))).flat();
    say(`wave ${wave}: not ready: ${unready.join(', ') || 'none'}`);
  }
  await sleep(15000);
  if (nodes.some(node => !node.alive)) defect('a node ended afterwards');
  for (const node of nodes) {
    const added = await write(node, 'finder/innocent/add');
    if (added.body !== ++total) defect(`afterwards, write number ${total} through ${node.id} gets ${show(added)}`);
  }
  return `no node ended and writes went on, with ${unready.length} of 3 hosts not ready`;
});
