// Happens: eight TypeScript objects each query 15 MB of rows, on heaps of 512 MiB. They are quarantined, and refuse writes.
// Should: a query's rows may have 32 MiB (50), in TypeScript too (51), and a large read waits for room (docs/flow.md). (Control: the same type in Java.)
// This needs the package registry.
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, build, jar, write, read, must, show } = require('./lib');
const { HEAP = '512m', OBJECTS = 8, MB = 15 } = process.env;

check(async () => {
  const app = control ? await jar(`${__dirname}/Table.java`) : await build(`${__dirname}/table.ts`);
  const { a, b, nodes } = await Cluster.start(THREE_NODES, { heap: HEAP, apps: [app], flags: ['--warm-up=false'] });
  for (let mb = 0; mb < MB; mb++) await together(OBJECTS, i => must(write(a, `table/a${i}/add`, { from: 10 * mb })));
  say(`${OBJECTS} tables of ${MB} MB are saved, on heaps of ${HEAP}`);
  await sleep(3000);

  const answers = {}, end = Date.now() + 12000;
  await together(OBJECTS, async i => {
    for (; Date.now() < end; await sleep(300)) {
      const answer = await read(b, `table/a${i}/length`);
      const kind = `${show(answer)} ${answer.body?.detail?.replace(/\d+/g, 'N') ?? ''}`.trim();
      answers[kind] = (answers[kind] ?? 0) + 1;
    }
  });
  for (const [kind, count] of Object.entries(answers)) say(`${count} times: ${kind}`);
  const ended = nodes.filter(node => !node.alive);
  if (ended.length) defect(`reads within the limits ended ${ended.map(node => node.id)}: ${ended[0].lastWords}`);
  const shut = (await together(OBJECTS, i => write(b, `table/a${i}/add`, { from: 0 }))).filter(({ text }) => text.includes('quarantined'));
  if (shut.length) defect(`${shut.length} of ${OBJECTS} objects refuse writes after reads within the limits: ${shut[0].body.detail}`);
  return 'no node ended, and no object is quarantined';
});
