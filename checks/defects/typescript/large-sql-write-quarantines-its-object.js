// Happens: eight TypeScript objects each overwrite 12 MB of rows in a turn, on heaps of 512 MiB. They are stopped for their memory, and quarantined.
// Should: a turn may change 8,192 pages (50, 51), and waits if there is no room (docs/flow.md). (Control: the same type in Java.) This needs the package registry.
const fs = require('fs');
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, build, jar, write, must, show } = require('./lib');
const { HEAP = '512m', OBJECTS = 8, MB = 12 } = process.env;
check(async () => {
  const app = control ? await jar(`${__dirname}/Table.java`) : await build(`${__dirname}/table.ts`);
  const { a, b, nodes } = await Cluster.start(THREE_NODES, { heap: HEAP, apps: [app], flags: ['--warm-up=false'] });
  for (let mb = 0; mb < MB; mb++) await together(OBJECTS, i => must(write(a, `table/a${i}/add`, { from: 10 * mb })));
  await sleep(3000);
  const answers = {}, end = Date.now() + 15000;
  await together(OBJECTS, async i => {
    for (let n = 0; Date.now() < end; await sleep(300)) {
      const began = Date.now(), answer = await write(b, `table/a${i}/rewrite`, { mb: +MB, digit: `${n++ % 10}` });
      (answers[`${show(answer)} ${answer.body?.detail?.replace(/\d+/g, 'N') ?? ''}`] ??= []).push(Date.now() - began);
    }
  });
  for (const [kind, times] of Object.entries(answers)) say(`${times.length} times, after ${Math.min(...times)} to ${Math.max(...times)} ms: ${kind}`);
  for (const node of nodes) say(`${node.id}: ${fs.readFileSync(`${node.data}.log`, 'utf8').match(/.*(not stop|bandon|too much).*\n(\tat .*\n){0,8}/)?.[0].slice(0, 1000) ?? ''}`);
  if (nodes.some(node => !node.alive)) defect('a node has ended');
  const failure = Object.keys(answers).find(kind => /too much memory|would not stop/.test(kind));
  if (failure) defect(`a turn within the limits got ${failure}`);
  return 'no turn was stopped for its memory';
});
