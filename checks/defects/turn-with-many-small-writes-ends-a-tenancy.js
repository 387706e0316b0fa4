// Happens: four turns each put 370,000 small entries, which is within the limits. Their host loses its tenancy, and with it all its other objects.
// Should: each write is taken or clearly refused, no tenancy ends, and other writes take under 10 s. (With --control the turns put 20,000.)
const fs = require('fs');
const { check, defect, control, sleep, together, say, Cluster, THREE_NODES, jar, write, must, show } = require('./lib');

const ENTRIES = control ? 20000 : 370000, AT_ONCE = Number(process.env.AT_ONCE ?? 4);

check(async () => {
  const { a, nodes } = await Cluster.start(THREE_NODES, { apps: [await jar('Importer.java')], heap: '3g' });
  await together(10, async i => { for (let n = 0; n < 50; n++) await must(write(a, `counter/c${i}/add`, { by: 1 })); });
  for (let i = 0; i < AT_ONCE; i++) await must(write(a, `importer/i${i}/load`, { count: 5000 }));
  await sleep(10000);

  const endings = () => nodes.flatMap(node => fs.readFileSync(`${node.data}.log`, 'utf8').match(/TENANCY_ENDED/g) ?? []).length, before = endings();
  const timed = async pending => { const began = Date.now(); return { ...await pending, millis: Date.now() - began }; };
  let isOver = false, longest = 0, slowest = 0;
  const others = together(10, async i => {
    for (; !isOver; await sleep(200)) longest = Math.max(longest, (await timed(write(a, `counter/c${i}/add`, { by: 1 }, { seconds: 60 }))).millis);
  });
  await together(AT_ONCE, async i => {
    const answer = await timed(write(a, `importer/i${i}/load`, { count: ENTRIES }, { seconds: 45 }));
    say(`${show(answer)} after ${answer.millis} ms; ${endings() - before} tenancies have ended, and other writes have waited for up to ${longest} ms`);
    slowest = Math.max(slowest, answer.millis);
  });
  isOver = true;
  await others;
  const summary = `the import took up to ${slowest} ms, other writes ${longest} ms, and ${endings() - before} tenancies ended`;
  if (longest > 10000 || endings() > before) defect(summary);
  return summary;
});
