// Happens: twelve objects keep taking turns of 15 MB, on three nodes that have every role and heaps of 256 MiB. One node is paused for a while. A node runs out of memory, or objects are blamed for its full heap.
//   With --odd-values each value has just over 1 MiB, and the collector gives it 2 MiB. With --sql the turns insert 13.5 MB of rows.
// Should: writes may wait or be refused, but no node runs out of memory, and no turn within the limits fails. (With --control the turns have 1 MB.)
const fs = require('fs');
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, request, write, show } = require('../lib');

const bytes = process.argv.includes('--odd-values') ? 1.1e6 : 1e6;
const type = process.argv.includes('--sql') ? 'Importer' : 'Archive';

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { heap: '256m', flags: ['--partitions', '1', '--warm-up=false'], apps: [await jar(`${__dirname}/types/${type}.java`)] });
  const { a, b, c, nodes } = cluster;
  const end = Date.now() + 50_000, ended = () => nodes.filter(node => !node.alive);
  const counts = {}, failures = [];
  const load = together(12, async writer => {
    for (let i = 0; Date.now() < end && !ended().length && !failures.length; i++) {
      const answer = await write([a, b][writer % 2], `${type.toLowerCase()}/o${writer}/store`, { name: `part${i % 2}`, count: control ? 1 : 15, bytes }, { seconds: 20 });
      counts[answer.status] = (counts[answer.status] ?? 0) + 1;
      if (answer.status === 500 || /quarantined/.test(show(answer))) failures.push(show(answer));
    }
  });
  await sleep(15_000);
  say('c is paused for 15 s');
  c.child.kill('SIGSTOP');
  await sleep(15_000);
  c.child.kill('SIGCONT');
  await load;
  await until(90, async () => ended().length || (await request(c, 'GET', '/readyz', { timeout: 2000 })).status === 200, 'c to be ready');
  say(`the answers by their status: ${JSON.stringify(counts)}`);

  if (ended().length) defect(ended().map(node => `${node.id} has ended (${node.lastWords})`).join(', and '));
  const full = nodes.filter(node => fs.readFileSync(`${node.data}.log`, 'utf8').includes('OutOfMemoryError'));
  if (full.length) defect(`${full.map(node => node.id).join(' and ')} ran out of memory`);
  if (failures.length) defect(`${failures.length} turns failed, the first with ${failures[0]}`);
  if (!counts[200]) throw new Error('no turn was saved');
  return `${counts[200]} turns were saved, and none failed`;
});
