// Happens: one object of an otherwise idle cluster, on heaps of 512 MiB, queries 15 MB of English text with typographic apostrophes. The read is stopped for using "too much memory", and after three the object is quarantined. With --java its type is in Java.
// Should: a query's rows may have 32 MiB (50), and the host's copies are not held against the object. (Control: the apostrophes are ASCII's.) This needs the package registry.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, build, jar, write, read, must, show } = require('../typescript/lib');
const { HEAP = '512m', MB = 15, ROW_BYTES = 5000 } = process.env;

check(async () => {
  const app = await (process.argv.includes('--java') ? jar(`${__dirname}/types/Articles.java`) : build(`${__dirname}/types/articles.ts`));
  const { a } = await Cluster.start(THREE_NODES, { heap: HEAP, apps: [app], flags: ['--warm-up=false'] });
  const body = `It${control ? "'" : '’'}s a text.`.padEnd(ROW_BYTES, ' And so on.');
  for (let mb = 0; mb < MB; mb++) await must(write(a, 'articles/x/add', { body, copies: Math.floor(1e6 / ROW_BYTES) }));
  await sleep(3000);
  let stopped = 0, asked = 0;
  for (; asked < 30 && stopped < 3; asked++) {
    const answer = await read(a, 'articles/x/letters');
    say(`a query of ${MB} MB on a heap of ${HEAP}: ${show(answer)} ${answer.body?.detail ?? ''}`);
    stopped += answer.status === 500;
    await sleep(200);
  }
  const later = await write(a, 'articles/x/add', { body: 'small', copies: 1 });
  if (stopped) defect(`${stopped} of ${asked} queries within the limit failed, and a small write then got ${show(later)} ${later.body?.detail ?? ''}`);
  return 'every query was answered';
});
