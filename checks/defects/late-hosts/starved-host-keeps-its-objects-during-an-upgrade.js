// Happens: a host that has been upgraded gets almost no CPU, and keeps its objects while its idle neighbours still run 0.4.0. Needs BASE_TREE, a built a618a64b.
// Should: it loses them after about 3 s (docs/failures.md), as it does if all nodes have the same release. `--control` upgrades none, and `--all` upgrades all.
const path = require('path');
const { check, defect, control, sleep, say, jar, Cluster, THREE_NODES } = require('../lib');
const { Writers, writeAll, RTT } = require('../lib/outage');
const { throttle } = require('./late');

check(async () => {
  if (!process.env.BASE_TREE) throw new Error('BASE_TREE must name a built tree of 0.4.0');
  const tree = process.argv.includes('--all') ? '.' : process.env.BASE_TREE;
  const c = await Cluster.start(THREE_NODES, { tree, apps: [await jar(path.join(__dirname, 'types/Hall.java'), process.env.BASE_TREE)], flags: ['--warm-up=false', ...RTT] });
  await c.a.kill('SIGTERM');
  await c.a.start({ tree: control ? tree : '.' }).ready();
  const name = i => `hall/h${i % 300}/add`;
  await writeAll(c.a, 300, 30, name, '{}');
  const load = Writers.load(c.b, 1500, 1500, name, '{}');
  await sleep(12000);
  say(load.summary(Date.now() - 4000));
  throttle(c.a, 400, 60);
  let last;
  for (let i = 0; i < 4; i++) { await sleep(7000); say(last = load.summary(Date.now() - 7000)); }
  if (/\[a/.test(last)) defect(`after 28 s the starved host still serves: ${last}`);
  return 'the starved host has left its objects';
});
