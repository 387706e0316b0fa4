// With no fault, `backup` fails while the shards keep some dozens of large keyed results: the node closes the command's connections.
// It should succeed. --control has the same bytes in results of 1 MB.
const { check, defect, control, Cluster, THREE_NODES, QUICK, jarOf, write, must, together, tmp, command, urlOf } = require('./lib');
const { RESULT_MB = control ? 1 : 16, SHARD_MB = 384 } = process.env;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jarOf('Report.java')], flags: QUICK }); // heaps of 1 GiB, as on the runbook's machines
  await together(3, async k => {
    for (let i = 0; i < SHARD_MB / RESULT_MB; i++) await must(write(cluster.nodes[k], `report/${k}-${i}/export`, { bytes: RESULT_MB * 1e6 }));
  });
  const backup = command('backup', `${tmp}/backup`, '--url', urlOf(cluster.a));
  if (await backup.ended !== 0) defect(backup.output.slice(0, 400));
  return backup.lastLine;
});
