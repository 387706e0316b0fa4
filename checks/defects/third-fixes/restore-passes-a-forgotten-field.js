// Happens: a cell is renamed by a deploy with --forget, once no value is left in it. `restore --object` of an earlier backup exits with 0, and puts the old cell in place of the present state. A balance that was 5 then and 600 now reads as 0.
// Should: "If a deploy has forgotten a shape since, an object with a value in that field is refused" (docs/backup.md). With --control the deploy renames a member in place of the cell.
const { check, defect, control, tmp, write, read, must, show, tenure, mustRun, at, jar, start } = require('./kit');

check(async () => {
  const { a } = await start();
  await mustRun('deploy', await jar('Fund.java'), at(a));
  await must(write(a, 'fund/ann/put', { amount: 5 }));
  await mustRun('backup', `${tmp}/backup`, at(a));
  await must(write(a, 'fund/ann/close'));
  const renamed = await jar('Fund.java', text => control ? text.replace('euros', 'cents') : text.replace('"money"', '"cash"'));
  if (!(await tenure('deploy', renamed, at(a))).status) throw new Error('the deploy does not see the change');
  await mustRun('deploy', renamed, '--forget=fund.money', at(a));
  await must(write(a, 'fund/ann/put', { amount: 600 }));
  const { status, lastLine } = await tenure('restore', `${tmp}/backup`, '--object=fund/ann', at(a)), after = await read(a, 'fund/ann/get');
  if (status === 0 && after.body?.euros !== 5) defect(`the restore has exited with 0, and the object that had 5 answers ${show(after)}`);
  return `the object has ${show(after)}: ${lastLine.slice(0, 90)}`;
});
