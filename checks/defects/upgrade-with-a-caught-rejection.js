// Under d105f5d5 an alarm catches a rejection, charges another object, and fails. It goes on failing for a key window after the upgrade.
// Should: it takes effect once its fault is mended, as one without a rejection does. It needs TREE_D105F5D5. With --control this build runs from the start; --chained restores a second backup.
const fs = require('fs'), path = require('path');
const { check, defect, control, tmp, sleep, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');
const { command, urlOf, restore } = require('./lib/backups');

check(async () => {
  const old = process.env.TREE_D105F5D5, mended = path.join(tmp, 'mended'), flags = ['--partitions', '1', '--key-window', '30s', '--config', `mended=${mended}`];
  if (!old) throw new Error('this check needs TREE_D105F5D5, the path of a built checkout of d105f5d5');
  const cluster = await Cluster.start(THREE_NODES, { tree: control ? '.' : old, flags, heap: '512m', apps: [await jar('Fallback.java', old)] });
  const { a } = cluster, count = name => must(read(a, `fallback/${name}/count`));
  async function backUpAndRestore(name) {
    const backup = command('backup', path.join(tmp, name), '--url', urlOf(a));
    if (await backup.ended !== 0) throw new Error(backup.lastLine);
    await restore(Object.assign(cluster, { tree: '.' }), path.join(tmp, name));
    say(`the ${name} backup is restored`);
  }
  for (const name of ['card', 'wallet', 'account']) await must(write(a, `fallback/${name}/charge`));
  for (const name of ['plain', 'declined']) await must(write(a, `fallback/${name}/begin`));
  await until(10, async () => await count('wallet') === 2 && await count('account') === 2, "the alarms' calls");
  await backUpAndRestore('first');
  if (process.argv.includes('--chained')) await backUpAndRestore('second');
  await sleep(35000);

  fs.writeFileSync(mended, '');
  await until(100, async () => await count('plain') === 1, 'the alarm without a rejection');
  if (!await until(30, async () => await count('declined') === 1)) {
    defect(`the wallet was charged, but the alarm has not taken effect. ${cluster.nodes.map(node => fs.readFileSync(`${node.data}.log`, 'utf8')).join().match(/.*key_expired.*/)?.[0] ?? ''}`);
  }
  if (await count('wallet') !== 2 || await count('account') !== 2) defect('a call was applied again');
  return 'both alarms took effect, and charged once';
});
