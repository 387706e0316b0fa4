// Happens: during an upgrade from ac941e04, a new host confirms an UPDATE of a 20 MB table that a large migration once rewrote. An old host takes the object over, and some rows have their old values again.
// Should: nothing confirmed is lost, and nothing of format 4 is written before the format rises (promises 3, 8, 46, 100). (With --control the second host is new too, and the format still 3.)
const fs = require('fs'), path = require('path');
const { check, defect, control, say, tmp, Cluster, OLD, jar, ownJar, write, read, must, show } = require('./lib');

check(async () => {
  fs.writeFileSync(`${tmp}/Goods.java`, fs.readFileSync(path.join(__dirname, 'types/Goods.java'), 'utf8').replace('/*second*/', 'sql().migrate(2, "UPDATE goods SET price = price * 2");'));
  const [first, second] = await Promise.all([ownJar('Goods.java', OLD), jar(`${tmp}/Goods.java`, OLD)]), REST = 'edge,store,coordinator';
  // One host, so that it is certain which release runs the object.
  const cluster = await Cluster.start({ a: REST, b: REST, c: REST, a1: 'host' }, { tree: OLD, apps: [first], flags: ['--warm-up=false'] }), { a, a1 } = cluster;
  for (let i = 0; i < 5; i++) await must(write(a, 'goods/g/fill'));
  cluster.apps = [second];
  await a1.kill('SIGTERM'); await a1.start().ready();
  say(`migrated by the old release: ${await must(read(a, 'goods/g/summary', { seconds: 60 }))}`);
  await a1.kill('SIGTERM'); await a1.start({ tree: '.' }).ready();
  say(`the new host confirms an update of ${await must(write(a, 'goods/g/mark', { state: 'bbbbbbbbbbbb' }))} rows`);
  const before = await must(read(a, 'goods/g/summary'));
  await cluster.add('b1', 'host').start({ tree: control ? '.' : OLD }).ready();
  await a1.kill();
  const after = await read(a, 'goods/g/summary', { seconds: 60 });
  if (!after.status || after.body?.retryable) throw new Error(`the read got ${show(after)}`);
  if (after.body !== before) defect(`the table had ${before}, and after the failover has ${show(after)}`);
  return `the table still has ${before}`;
});
