// Happens: twelve TypeScript objects each query 30 MB of text at once, on heaps of 512 MiB. A node runs out of memory.
// Should: a query's rows may have 32 MiB (50), and no script can end its host (55). Reads may wait or be refused. (Control: the objects query one after another.) This needs the package registry.
const fs = require('fs');
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, build, request, write, must } = require('../typescript/lib');
const { HEAP = '512m', OBJECTS = 12, MB = 30, TREE = '.', ZIP } = process.env;

check(async () => {
  const app = ZIP ?? await build(`${__dirname}/../clients/types/articles.ts`);
  const { a, nodes } = await Cluster.start(THREE_NODES, { heap: HEAP, tree: TREE, apps: [app], flags: ['--warm-up=false'] });
  const full = () => nodes.filter(node => !node.alive || fs.readFileSync(`${node.data}.log`, 'utf8').includes('OutOfMemoryError'));
  const body = 'It’s a text.'.padEnd(5000, ' And so on.'), atOnce = control ? 1 : +OBJECTS;
  await together(+OBJECTS, async o => {
    for (let mb = 0; mb < MB; mb += 3) await must(write(a, `articles/o${o}/add`, { body, copies: 600 }));
  });
  await sleep(2000);
  if (full().length) throw new Error('a node ran out of memory before the queries');
  for (let round = 0; round < 3 && !full().length; round++) {
    const statuses = [];
    await together(atOnce, async first => {
      for (let o = first; o < OBJECTS; o += atOnce) statuses.push((await request(a, 'GET', `/v1/objects/articles/o${o}/letters`)).status);
    });
    say(`the queries got ${statuses.join(' ')}`);
  }
  await sleep(2000);
  if (full().length) defect(full().map(node => `${node.id} ${node.alive ? 'ran out of memory' : 'has ended'} (${node.lastWords})`).join(', and '));
  return 'no node ran out of memory';
});
