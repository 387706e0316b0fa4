// Happens: with an empty --cursor-file, as mktemp makes, ./tenure changes ignores --after and begins now. In a pipe, it saves the cursor of lines that its reader has not taken.
// Should: the example in docs/changes.md loses no change when its reader dies, and an empty file skips nothing.
const { spawnSync } = require('child_process'), fs = require('fs');
const { check, defect, tmp, say, sleep, THREE_NODES, Cluster, write, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, exportOf, at } = require('../lib/history');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' }), wrong = [];
  await must(write(a, 'chat/c/post', { text: 'exported' }));
  const { cursor } = await exportOf(ARCHIVE), follow = file => ['changes', `--after=${cursor}`, `--cursor-file=${tmp}/${file}`, '--once', at(a)];
  await must(write(a, 'chat/c/post', { text: 'wanted' }));
  await sleep(3000);

  fs.writeFileSync(`${tmp}/empty`, '');
  const { status, output } = await tenure(...follow('empty'));
  if (status === 0 && !output.includes('wanted')) wrong.push('with an empty file, a change after the given cursor is skipped');

  if (/--cursor-file.*\|/.test(fs.readFileSync('docs/changes.md', 'utf8').split('```')[1])) {
    say(String(spawnSync('sh', ['-c', `./tenure ${follow('piped').join(' ')} | sleep 10`]).stderr));
    if (!(await tenure(...follow('piped'))).output.includes('wanted')) wrong.push('a reader that died before it took any line never gets the change');
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'no change was skipped';
});
