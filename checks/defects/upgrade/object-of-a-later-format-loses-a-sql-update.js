// Happens: an operator goes back after an upgrade, and fetches one SQL object from the upgraded cluster's last backup with `restore --object --forget-keys`, through one new host.
// The command exits with 0, and the table is right. When an old host takes the object over, rows silently have their earlier values again.
// Should: a backup of format 4 is refused at format 3, as in a whole restore (promises 3, 8, 97, 100). (--control restarts the host on the new release, still at format 3.)
const { check, defect, control, Cluster, QUICK, OLD, jar, write, read, must, show, tmp, say, run, command, commandOf, succeed, urlOf, formatRisen } = require('./lib/commands');
const fs = require('fs'), path = require('path');

check(async () => {
  const source = path.resolve('checks/defects/keys/types/Goods.java'), REST = 'edge,store,coordinator';
  fs.writeFileSync(`${tmp}/Goods.java`, fs.readFileSync(source, 'utf8').replace('/*second*/', 'sql().migrate(2, "UPDATE goods SET price = price * 2");'));
  const [first, second] = await Promise.all([jar(source, OLD), jar(`${tmp}/Goods.java`, OLD)]);
  const cluster = await Cluster.start({ a: REST, b: REST, c: REST, a1: 'host' }, { tree: OLD, apps: [first], flags: [...QUICK, '--partitions=1', '--accept-unsigned-deploys'] }), { a, a1, nodes } = cluster;
  for (let i = 0; i < 5; i++) await must(write(a, 'goods/g/fill'));
  await succeed(commandOf(OLD, 'deploy', second, '--url', urlOf(a)));
  await must(read(a, 'goods/g/summary', { seconds: 60 }));
  for (const node of nodes) await node.kill();
  await Promise.all(nodes.map(node => node.start({ tree: '.' }).ready()));
  await formatRisen(cluster);
  await must(write(a, 'goods/g/mark', { state: 'bbbbbbbbbbbb' }));
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));

  for (const node of nodes) { await node.kill(); node.wipe(); }
  cluster.apps = [second];
  for (const node of nodes) node.start();
  await a.init();
  for (const node of nodes) await node.ready();
  await a1.kill();
  await a1.start({ tree: '.' }).ready();
  const restoring = await run('.', 'restore', `${tmp}/backup`, '--object', 'goods/g', '--forget-keys', '--url', urlOf(a));
  if (restoring.status && /format/.test(restoring.output)) return 'the command refuses the backup';
  if (restoring.status) throw new Error(restoring.lastLine);
  const before = await must(read(a, 'goods/g/summary'));
  say(`the restored table has ${before}`);
  await a1.kill();
  await a1.start({ tree: control ? '.' : OLD }).ready();
  const after = await read(a, 'goods/g/summary', { seconds: 60 });
  if (!after.status || after.body?.retryable) throw new Error(`the read got ${show(after)}`);
  if (after.body !== before) defect(`the table had ${before}, and on an old host has ${show(after)}`);
  return `the table still has ${before}`;
}, 400);
