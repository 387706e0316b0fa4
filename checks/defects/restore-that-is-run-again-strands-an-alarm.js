// Happens: a backup by d105f5d5 holds an alarm that has made its call. Its restore is cut short, and run again after the key window. The alarm gets key_expired in every attempt.
// Should: pending alarms go on after a restore, however long that takes. It needs TREE_D105F5D5. With --control the first restore is not begun.
const { spawn } = require('child_process'), { once } = require('events'), fs = require('fs'), path = require('path');
const { check, defect, control, tmp, children, sleep, until, say, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');
const { command, urlOf } = require('./lib/backups');

check(async () => {
  const old = process.env.TREE_D105F5D5, flags = ['--partitions', '1', '--key-window', '20s'], place = path.join(tmp, 'backup');
  if (!old) throw new Error('this check needs TREE_D105F5D5, the path of a built checkout of d105f5d5');
  const cluster = await Cluster.start(THREE_NODES, { tree: old, flags: [...flags, '--config', 'broken=yes'], heap: '512m', apps: [await jar('Renewal.java', old)] });
  const { a, b, nodes } = cluster, count = name => must(read(a, `renewal/${name}/count`));
  await must(write(b, 'renewal/account/charge'));
  await must(write(a, 'renewal/x/begin'));
  await until(10, async () => await count('account') === 2, "the alarm's call");
  const backup = command('backup', place, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);
  for (const node of nodes) { await node.kill(); node.wipe(); }

  for (const node of nodes) node.start({ tree: '.', flags: [...flags, '--await-restore'] });
  const isWaiting = async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text);
  await until(90, isWaiting, 'the new cluster');
  if (!control) {
    const first = spawn('./tenure', ['restore', place, '--replace', '--url', urlOf(a)]);
    children.push(first);
    for (const stream of [first.stdout, first.stderr]) stream.on('data', data => /goes to region/.test(data) && first.kill('SIGKILL'));
    await once(first, 'exit');
    if (!await isWaiting()) throw new Error('the first restore was not cut short');
    say('the first restore was cut short');
  }
  await sleep(30000);
  const second = command('restore', place, '--replace', '--url', urlOf(a));
  if (await second.ended !== 0) throw new Error(second.lastLine);

  if (!await until(45, async () => await count('x') === 1)) defect(`the account was charged, but the alarm has not taken effect in 45 s. ${nodes.map(node => fs.readFileSync(`${node.data}.log`, 'utf8')).join().match(/.*(key_expired|CallFailed).*/)?.[0] ?? ''}`);
  if (await count('account') !== 2) defect('the account was charged again');
  return 'the alarm took effect, and charged once';
});
