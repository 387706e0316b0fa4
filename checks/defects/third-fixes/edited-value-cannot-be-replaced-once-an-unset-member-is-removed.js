// Happens: a name in an exported Java value is corrected and imported. A later deploy, or a rollback, takes away a member that is 0 in that value. Every write that replaces the value then fails with 500.
// Should: a value can be replaced if each removed member is unset (docs/values.md, "Rolling back"). With --control the line is imported unedited.
const { check, defect, control, write, must, mustRun, at, jar, start, copy } = require('./kit');

check(async () => {
  const { a } = await start();
  await mustRun('deploy', await jar('Member.java', text => text.replace(/\/\*visits\*\/.*?\/\*\*\//g, '')), at(a));
  await mustRun('deploy', await jar('Member.java'), at(a));
  await must(write(a, 'member/old/join', { name: 'typo' }));
  if ((await copy(a, 'member/old', 'member/new', !control, 'constant at quota')).status) return 'the import is refused';
  await mustRun('deploy', '--rollback', at(a));
  await must(write(a, 'member/old/join', { name: 'Ann' }));
  const after = await write(a, 'member/new/join', { name: 'Ann' });
  if (after.status !== 200) defect(`after the rollback, a write answers ${after.status}: ${after.body?.detail}`);
  return 'the value is replaced';
});
