// Happens: a Java cell has a computed name, such as "money-" + name(). A deploy forgets its shape, of which no value is left. `restore --object` then brings such a value back without a word and exits with 0, and the object can neither be read nor written.
// Should: "If a deploy has forgotten a shape since, an object with a value in that field is refused" (docs/backup.md). With --control the cell's name is fixed.
const { check, defect, control, tmp, write, read, must, show, tenure, mustRun, at, jar, start } = require('./kit');

check(async () => {
  const named = text => control ? text : text.replace('cell("money"', 'cell("money-" + name()'), { a } = await start();
  await mustRun('deploy', await jar('Fund.java', named), at(a));
  await must(write(a, 'fund/ann/put', { amount: 5 }));
  await mustRun('backup', `${tmp}/backup`, at(a));
  await must(write(a, 'fund/ann/close'));
  const renamed = await jar('Fund.java', text => named(text).replace('euros', 'cents'));
  if (!(await tenure('deploy', renamed, at(a))).status) throw new Error('the deploy does not see the change');
  await mustRun('deploy', renamed, '--forget=fund', at(a));
  await must(write(a, 'fund/ann/put', { amount: 600 }));
  const { status, lastLine } = await tenure('restore', `${tmp}/backup`, '--object=fund/ann', at(a)), after = await read(a, 'fund/ann/get');
  if (status === 0) defect(`the restore has exited with 0. A read answers ${show(after)}, and a write ${show(await write(a, 'fund/ann/put', { amount: 1 }))}`);
  return `the restore is refused, and the object has ${show(after)}: ${lastLine.slice(0, 90)}`;
});
