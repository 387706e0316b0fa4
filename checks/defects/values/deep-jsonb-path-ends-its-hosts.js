// Happens: with SQLite 3.45, a client deepens a JSONB document by copies whose paths are within the limit, and then reads one long path. The host dies of a full native stack, and so do those that take over.
// Should: the statement answers or fails, and no node ends (112, 115). (With --control the path that is read is short.)
// SQLITE_LIBRARY names another SQLite with JSONB.
const path = require('path');
const { check, defect, control, sleep, Cluster, THREE_NODES, jar, write, must, refused, show } = require('../lib');

process.env.JAVA_TOOL_OPTIONS = `-Dtenure.sqlite=${process.env.SQLITE_LIBRARY}`;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Document.java'))], flags: ['--warm-up=false'] });
  const copy = () => write(cluster.a, 'document/d/copy', { from: '$', to: `$${'.a'.repeat(300)}` });
  await must(copy());
  for (let i = 0; i < 120 && !refused(await copy()); i++);
  const answer = await write(cluster.c, 'document/d/typeAt', { path: `$${'.a'.repeat(control ? 300 : 35000)}` }, { seconds: 15 });
  await sleep(1000);
  const ended = cluster.nodes.filter(node => !node.alive).map(node => `${node.id} (${node.child.signalCode ?? node.child.exitCode})`);
  if (ended.length) defect(`one read ended ${ended.join(', ')}`);
  return `the read got ${show(answer)}, and every node runs`;
});
