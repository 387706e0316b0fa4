// Happens: 0.3.0's `restore --object` works on a cluster of format 4, without the check of the cluster's past.
// Should: an older release is refused, with a reason (promise 101). (--control uses this release's command, which restores the object.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, OLD, write, read, must, tmp, run, commandOf, succeed, urlOf, roll, until } = require('./lib/commands');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, flags: QUICK }), { a } = cluster;
  await must(write(a, 'counter/x/add', { by: 1 }));
  await succeed(commandOf(OLD, 'backup', `${tmp}/backup`, '--url', urlOf(a)));
  await roll(cluster.nodes, { tree: '.' });
  await until(90, async () => /older than the cluster/.test((await run(OLD, 'backup', `${tmp}/later`, '--url', urlOf(a))).output), 'the format to rise');
  await must(write(a, 'counter/x/add', { by: 1 }));
  const restoring = await run(control ? '.' : OLD, 'restore', `${tmp}/backup`, '--object', 'counter/x', '--url', urlOf(a));
  const count = await must(read(a, 'counter/x/get'));
  if (count !== (control ? 1 : 2) || !(control || /older than the cluster/.test(restoring.output))) defect(`the counter is at ${count}, after: ${restoring.lastLine}`);
  return restoring.lastLine;
});
