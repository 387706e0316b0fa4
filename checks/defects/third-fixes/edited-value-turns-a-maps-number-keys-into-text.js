// Happens: a label in an exported TypeScript value is corrected and imported, with all its notes. The key 7 of its Map<string | number, number> is then "7", so a count of 12 reads as 0, and nothing has warned.
// Should: an edited value with a part that neither its JSON nor its type shows is refused (docs/changes.md). With --control the line is imported unedited.
const { check, defect, control, write, read, must, mustRun, at, build, start, copy } = require('./kit');

check(async () => {
  const zip = build('stock.ts'), { a } = await start();
  await mustRun('deploy', zip, at(a));
  await must(write(a, 'stock/old/fill', { label: 'typo' }));
  if ((await copy(a, 'stock/old', 'stock/new', !control)).status) return 'the import is refused';
  const count = await must(read(a, 'stock/new/count'));
  if (count !== 12) defect(`the import has exited with 0, and the count of 12 reads as ${count}`);
  return 'the count is kept';
});
