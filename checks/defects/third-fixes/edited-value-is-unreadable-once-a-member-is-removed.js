// Happens: a name in an exported Java value is corrected and imported, and reads well. A later deploy removes a member of a sealed type from its record, and is accepted. Every read of that value then fails with 500.
// Should: "Remove a member: stored values are read" (docs/values.md). With --control the line is imported unedited.
const { check, defect, control, write, read, must, show, mustRun, at, jar, start, copy } = require('./kit');

check(async () => {
  const { a } = await start();
  await mustRun('deploy', await jar('Member.java'), at(a));
  await must(write(a, 'member/old/join', { name: 'typo' }));
  if ((await copy(a, 'member/old', 'member/new', !control, 'constant at quota')).status) return 'the import is refused';
  const name = await must(read(a, 'member/new/owner'));
  await mustRun('deploy', await jar('Member.java', text => text.replace(/\/\*payment\*\/.*?\/\*\*\//g, '')), at(a));
  await must(read(a, 'member/old/owner'));
  const after = await read(a, 'member/new/owner');
  if (after.body !== name) defect(`it read '${name}' before the deploy, and now answers ${after.status}: ${after.body?.detail}`);
  return `it answers ${show(after)}`;
});
