// Happens: the HTTP handlers of eight TypeScript objects each answer with 15 MB, on heaps of 512 MiB. The objects are quarantined, and refuse writes. With --java, fewer are.
// Should: a response and a result may have 16 MiB, and what it takes to make them is not held against the turn. (Control: a method returns 15 MB instead.)
// This needs the package registry.
const { check, defect, control, say, sleep, together, Cluster, THREE_NODES, build, jar, write, request, must, show } = require('./lib');
const { HEAP = '512m', OBJECTS = 8 } = process.env;

check(async () => {
  const app = process.argv.includes('--java') ? await jar('Report.java') : await build('report.ts');
  const { a, b, nodes } = await Cluster.start(THREE_NODES, { heap: HEAP, apps: [app], flags: ['--warm-up=false'] });
  await together(OBJECTS, i => must(write(a, `report/r${i}/edit`)));

  const answers = {}, end = Date.now() + 15000;
  await together(OBJECTS, async i => {
    for (; Date.now() < end; await sleep(300)) {
      const answer = await request(b, 'GET', control ? `/v1/objects/report/r${i}/text` : `/v1/http/report/r${i}/file`);
      const kind = answer.status === 200 ? '200' : `${show(answer)} ${answer.body?.detail?.replace(/\d+/g, 'N') ?? ''}`;
      answers[kind] = (answers[kind] ?? 0) + 1;
    }
  });
  for (const [kind, count] of Object.entries(answers)) say(`${count} times: ${kind}`);
  const ended = nodes.filter(node => !node.alive);
  if (ended.length) defect(`downloads within the limit ended ${ended.map(node => node.id)}: ${ended[0].lastWords}`);
  const shut = (await together(OBJECTS, i => write(b, `report/r${i}/edit`))).filter(({ text }) => text.includes('quarantined'));
  if (shut.length) defect(`${shut.length} of ${OBJECTS} objects refuse writes after downloads within the limit: ${shut[0].body.detail}`);
  return 'no node ended, and no object is quarantined';
});
