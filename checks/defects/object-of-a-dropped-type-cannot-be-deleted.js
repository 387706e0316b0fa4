// The application has dropped a type. An operator can still list its objects and read their state, but DELETE gets 404 unknown_type, and the data stays.
// Deletion runs no code and should mean the same to every jar. With --control the hosts restart with the type.
const { check, defect, control, say, Cluster, THREE_NODES, jar, write, must, show } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar('Bell.java')], heap: '512m', flags: ['--partitions', '1'] });
  await must(write(cluster.a, 'bell/old/ring', { millis: 0 }));

  if (!control) cluster.apps = [];
  for (const node of cluster.nodes) {
    await node.kill('SIGTERM');
    await node.start().ready();
  }
  const answer = await cluster.admin('DELETE', 'objects/bell/old');
  const { names } = await must(cluster.admin('GET', 'objects/bell'));
  const { entries } = await must(cluster.admin('GET', 'objects/bell/old/state'));
  say(`DELETE got ${show(answer)}; the listing is ${JSON.stringify(names)}, and the state ${JSON.stringify(entries)}`);

  if (names.length || entries.length) defect(`DELETE got ${show(answer)}, and the object is still there`);
  return 'the object was deleted';
});
