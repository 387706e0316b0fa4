// Happens: `restore --object --forget-keys` takes a backup of format 4 into a cluster that is still at format 3, and exits with 0. Hosts of 0.3.0 then fail every call of that SQL object.
// Should: a mixed cluster keeps its old format (promises 100, 101), so the command refuses, as a whole restore does. (--control takes the backup from a cluster of format 3.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, OLD, ownJar, write, must, brief, tmp, run, command, succeed, urlOf, roll, until } = require('./lib/commands');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: control ? OLD : '.', apps: [await ownJar('Life.java')], flags: QUICK }), { a } = cluster;
  await must(write(a, 'db/x/add', { bytes: 10 }));
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));
  for (const node of cluster.nodes) { await node.kill(); node.wipe(); }
  for (const node of cluster.nodes) node.start({ tree: OLD });
  await a.init();
  for (const node of cluster.nodes) await node.ready();
  await must(write(a, 'db/x/add', { bytes: 10 }));
  await roll([a], { tree: '.' });
  let restoring; // It is refused until the object is back on a's host.
  await until(60, async () => !/newer than the object's host/.test((restoring = await run('.', 'restore', `${tmp}/backup`, '--object', 'db/x', '--forget-keys', '--url', urlOf(a))).output), 'the object to go home');
  if (restoring.status) return 'the command refuses the backup';
  await must(write(a, 'db/x/add', { bytes: 10 }));
  await a.kill();
  const answer = await write(cluster.b, 'db/x/add', { bytes: 10 });
  if (answer.body !== 3) defect(`after a failover to an old host, the object answers ${brief(answer)}`);
  return 'an old host serves the restored object';
});
