// Happens: a name in an exported Java value is corrected and imported, with all its notes. Another member was the constant Quota.UNLIMITED, and is now a copy of it. So an unlimited account is refused its first file, and nothing has warned.
// Should: "An immutable singleton or constant comes back as that very instance", or else the import refuses the line. With --control it is imported unedited.
const { check, defect, control, write, read, must, mustRun, at, jar, start, copy } = require('./kit');

check(async () => {
  const { a } = await start();
  await mustRun('deploy', await jar('Member.java'), at(a));
  await must(write(a, 'member/old/join', { name: 'typo' }));
  if (await must(read(a, 'member/old/mayUpload')) !== true) throw new Error('the original is not unlimited');
  if ((await copy(a, 'member/old', 'member/new', !control)).status) return 'the import is refused';
  if (await must(read(a, 'member/new/mayUpload')) !== true) defect('the import has exited with 0, and the quota is no longer Quota.UNLIMITED');
  return 'the quota is still the constant';
});
