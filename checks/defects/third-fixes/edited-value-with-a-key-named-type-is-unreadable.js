// Happens: a Java value has a Map<String, Object> with a parsed document in it, which has the key "@type" as JSON-LD does. A name beside it is corrected in an export. The import exits with 0, and every read and write of the value then fails with 500.
// Should: the value reads as its line shows it, or else the import refuses the line (docs/changes.md). With --control it is imported unedited.
const { check, defect, control, write, read, must, show, mustRun, at, jar, start, copy } = require('./kit');

check(async () => {
  const { a } = await start();
  await mustRun('deploy', await jar('Page.java'), at(a));
  await must(write(a, 'page/old/publish', { title: 'typo' }));
  if ((await copy(a, 'page/old', 'page/new', !control)).status) return 'the import is refused';
  const after = await read(a, 'page/new/title');
  if (after.status !== 200) defect(`a write answers ${show(await write(a, 'page/new/publish', { title: 'x' }))}, and a read ${after.status}: ${after.body?.detail}`);
  return `it answers ${show(after)}`;
});
