// Happens: a backup by d105f5d5 holds an alarm that has made its call and not yet taken effect. Restored by this build after the key window, the alarm gets key_expired in every attempt.
// Should: pending alarms go on after a restore. It needs TREE_D105F5D5, a built checkout of d105f5d5. With --control this build takes the backup.
const path = require('path');
const { check, defect, control, tmp, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');
const { command, urlOf, restore } = require('./lib/backups');

check(async () => {
  const old = process.env.TREE_D105F5D5, flags = ['--partitions', '1', '--key-window', '20s'], place = path.join(tmp, 'backup');
  if (!old) throw new Error('this check needs TREE_D105F5D5, the path of a built checkout of d105f5d5');
  const cluster = await Cluster.start(THREE_NODES, { tree: control ? '.' : old, flags: [...flags, '--config', 'broken=yes'], heap: '512m', apps: [await jar('Renewal.java', old)] });
  const { a, b } = cluster, count = name => must(read(a, `renewal/${name}/count`));
  await must(write(b, 'renewal/account/charge'));
  await must(write(a, 'renewal/x/begin'));
  await until(10, async () => await count('account') === 2, "the alarm's call");
  const backup = command('backup', place, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);
  for (const node of cluster.nodes) await node.kill();
  await sleep(45000);

  await restore(Object.assign(cluster, { tree: '.', flags }), place);
  if (!await until(45, async () => await count('x') === 1)) defect('the account was charged, but the alarm has not taken effect in 45 s');
  if (await count('account') !== 2) defect('the account was charged again');
  return 'the alarm took effect, and charged once';
});
