// Happens: two disks are lost, and `vouch` gives up a shard's last writes. The operator gets them back with `restore --object` from the cluster's own backup, which is taken without --forget-keys. Repeats under their keys then apply a second time.
// Should: promises 5 and 97: the command refuses a backup whose keys the cluster does not know, as it does after a restore. (With --control only one disk is lost.)
const { check, defect, control, tmp, say, sleep, until, Cluster, THREE_NODES, QUICK, write, read, must, newKey, show, command, succeed, urlOf } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: [...QUICK, '--partitions', '1'], heap: '512m' }), { a, b, c } = cluster;
  const keys = ['deposit-4711', newKey()], deposit = key => write(a, 'counter/account/add', { by: 100 }, { key });
  await must(write(a, 'counter/account/add', { by: 1 }));
  await sleep(3000);
  await c.kill();
  for (const key of keys) await must(deposit(key));
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));

  await Promise.all([a.kill(), b.kill()]);
  for (const node of control ? [b] : [a, b]) node.wipe();
  cluster.nodes.forEach(node => node.start());
  let left = await read(a, 'counter/account/get', { seconds: 45 });
  if (left.status !== 200) await until(60, async () => {
    for (const node of cluster.nodes) await node.vouch();
    return (left = await read(a, 'counter/account/get', { seconds: 3 })).status === 200;
  }, 'the vouch');
  say(`after the loss the account has ${left.body}`);

  const restoring = command('restore', `${tmp}/backup`, '--object', 'counter/account', '--url', urlOf(a));
  say(`restore --object exited with ${await restoring.ended}: ${restoring.lastLine}`);
  for (const key of keys) say(`the repeat under ${key} got ${show(await deposit(key))}`);
  const total = await must(read(a, 'counter/account/get'));
  if (total !== 201) defect(`1 and two keyed deposits of 100 add up to ${total}`);
  return 'each deposit counts once';
});
