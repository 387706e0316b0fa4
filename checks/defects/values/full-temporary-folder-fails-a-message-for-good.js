// Happens: a host's temporary folder is full for 5 s. A saved message whose turn sorts 4 MB in SQL counts as failed by its receiver, and is never applied.
// Should: it waits and is applied once there is room (39, 105, 112). (With --control the folder is not filled.)
// It mounts a tmpfs in a mount namespace of its own.
const fs = require('fs'), path = require('path'), { execFileSync, spawnSync } = require('child_process');
if (!process.env.SMALL_TMP) {
  const folder = fs.mkdtempSync(require('os').tmpdir() + '/tenure-small-');
  const { status } = spawnSync('unshare', ['--mount', ...process.argv], { stdio: 'inherit', env: { ...process.env, SMALL_TMP: folder } });
  fs.rmdirSync(folder);
  process.exit(status);
}
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('../lib');

check(async () => {
  const small = process.env.SMALL_TMP, apps = [await jar(path.join(__dirname, 'types/Ledger.java'))];
  execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=300m', 'tmpfs', small]);
  process.env._JAVA_OPTIONS = `-Djava.io.tmpdir=${small}`;
  const { a } = await Cluster.start({ a: THREE_NODES.a, b: 'store,coordinator', c: 'store,coordinator' }, { apps, flags: ['--warm-up=false'] });
  await must(write(a, 'ledger/big/fill'));
  if (!control) spawnSync('dd', ['if=/dev/zero', `of=${small}/filler`, 'bs=1M']);
  await must(write(a, 'ledger/sender/post', { to: 'big' }));
  await sleep(5000);
  fs.rmSync(`${small}/filler`, { force: true });
  const outcome = await until(90, async () => await must(read(a, 'ledger/big/outcome')) || await must(read(a, 'ledger/sender/outcome')), 'an outcome');
  if (!outcome.startsWith('settled')) defect(`the message was given up: ${outcome.slice(0, 260)}`);
  return `the message was applied: ${outcome}`;
});
