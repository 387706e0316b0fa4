// Happens: an export's null Boolean and null Integer are edited to false and 0, and imported. After a rollback, older code replaces the value, and under the newer code both are null again.
// Should: older code "never erases" an added member that does not have its default (docs/values.md), so its write fails. With --control a method sets false and 0 in place of the edit.
const fs = require('fs');
const { check, defect, control, say, sleep, tmp, THREE_NODES, Cluster, write, read, must, show, jar } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, exportOf, at } = require('../lib/history');

function version(number) {
  const added = text => number > 1 ? text : '', file = `${fs.mkdtempSync(`${tmp}/source-`)}/Member.java`;
  fs.writeFileSync(file, `import io.tenure.api.*; public final class Member extends DurableObject {
    public record Profile(String name ${added(', Boolean mayBeMailed, Integer creditLimit')}) {}
    private final Cell<Profile> profile = cell("profile", Profile.class);
    public void join(String name) { profile.set(new Profile(name ${added(', null, null')})); }
    ${added('public void restrict() { profile.set(new Profile(profile.get().name(), false, 0)); }')}
    @ReadOnly public Profile get() { return profile.get(); } }`);
  return jar(file);
}

check(async () => {
  const [older, newer] = await Promise.all([1, 2].map(version));
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`, '--accept-unsigned-deploys'], heap: '512m' });
  await mustRun('deploy', older, at(a));
  await mustRun('deploy', newer, at(a));
  await must(write(a, 'member/ann/join', { name: 'Ann' }));
  if (control) await must(write(a, 'member/ann/restrict'));
  await sleep(6000);
  const { folder } = await exportOf(ARCHIVE);
  const line = fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').replace('member/ann', 'member/copy').replace(/,"stored":"[^"]*"/, '')
    .replace('"mayBeMailed":null', '"mayBeMailed":false').replace('"creditLimit":null', '"creditLimit":0');
  say(line.trim());
  fs.writeFileSync(`${folder}/line.jsonl`, line);
  await mustRun('import', `${folder}/line.jsonl`, at(a));
  const before = await must(read(a, 'member/copy/get'));
  if (before.mayBeMailed !== false || before.creditLimit !== 0) throw new Error(`the import gave ${JSON.stringify(before)}`);
  await mustRun('deploy', older, at(a));
  const written = await write(a, 'member/copy/join', { name: 'Anne' }, { seconds: 5 });
  await mustRun('deploy', newer, at(a));
  const after = await must(read(a, 'member/copy/get'));
  if (after.mayBeMailed !== false || after.creditLimit !== 0) defect(`the older code has made ${JSON.stringify(after)} of ${JSON.stringify(before)}`);
  return `the older code's write got ${show(written)}`;
});
