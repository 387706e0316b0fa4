// Happens: four turns each put 370,000 small entries, which is within the limits. Their host loses its tenancy, and with it all its other objects.
// Should: every turn is stored whole, no tenancy ends, and other writes succeed in under 10 s. (With --control the turns put 20,000.)
// A turn that passes its time limit commits nothing. Such a run has not tried the case, and so counts as not set up.
const fs = require('fs');
const { check, defect, control, sleep, together, say, Cluster, THREE_NODES, jar, write, read, must, show } = require('./lib');

const FIRST_ENTRIES = 5000, ENTRIES = control ? 20000 : 370000, AT_ONCE = Number(process.env.AT_ONCE ?? 4);

const ranOutOfTime = ({ text }) => text.includes('was stopped: it ran for more than');

check(async () => {
  const { a, nodes } = await Cluster.start(THREE_NODES, { apps: [await jar('Importer.java')], heap: '3g' });
  await together(10, async i => { for (let n = 0; n < 50; n++) await must(write(a, `counter/c${i}/add`, { by: 1 })); });
  for (let i = 0; i < AT_ONCE; i++) await must(write(a, `importer/i${i}/load`, { count: FIRST_ENTRIES }));
  await sleep(10000);

  const endings = () => nodes.flatMap(node => fs.readFileSync(`${node.data}.log`, 'utf8').match(/TENANCY_ENDED/g) ?? []).length, before = endings();
  const timed = async pending => { const began = Date.now(); return { ...await pending, millis: Date.now() - began }; };
  let isOver = false, longest = 0;
  const failedOthers = [];
  const others = together(10, async i => {
    for (; !isOver; await sleep(200)) {
      const answer = await timed(write(a, `counter/c${i}/add`, { by: 1 }, { seconds: 60 }));
      longest = Math.max(longest, answer.millis);
      if (answer.status !== 200) failedOthers.push(answer);
    }
  });
  const imports = await together(AT_ONCE, async i => {
    const answer = await timed(write(a, `importer/i${i}/load`, { count: ENTRIES }, { seconds: 45 }));
    say(`${show(answer)} after ${answer.millis} ms; ${endings() - before} tenancies have ended, and other writes have waited for up to ${longest} ms`);
    return answer;
  });
  isOver = true;
  await others;
  const slowest = Math.max(...imports.map(answer => answer.millis));
  const summary = `the import took up to ${slowest} ms, other writes ${longest} ms, and ${endings() - before} tenancies ended`;
  if (longest > 10000 || endings() > before) defect(summary);
  if (failedOthers.length) defect(`${failedOthers.length} writes to other objects failed, the first with ${show(failedOthers[0])}`);

  const failed = imports.filter(answer => answer.status !== 200), unexplained = failed.find(answer => !ranOutOfTime(answer));
  if (unexplained) defect(`an import within the limits got ${unexplained.status} ${unexplained.text}`);
  for (const [i, answer] of imports.entries()) {
    const expected = answer.status === 200 ? ENTRIES : FIRST_ENTRIES, stored = await must(read(a, `importer/i${i}/size`));
    if (stored !== expected) defect(`an import that got ${show(answer)} left ${stored} entries, and not ${expected}`);
  }
  if (failed.length) throw new Error(`${failed.length} of ${AT_ONCE} turns passed their time limit; run this on cores that are free`);
  return summary;
});
