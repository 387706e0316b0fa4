// Happens: an edge is upgraded and the hosts are not. A new client edits just after its socket has opened, waits for "sync", and closes. The edge asks for a method that the host lacks, and drops the edit.
// Should: the edit is saved, as it is with --control, where it is made after "sync".
const { check, defect, control, until, Cluster, THREE_NODES } = require('./lib');
const { editor, openEditor } = require('./lib/yjs');

check(async () => {
  if (!process.env.OLD_TREE) throw new Error('OLD_TREE is not set');
  const cluster = await Cluster.start(THREE_NODES, { tree: process.env.OLD_TREE }), edge = cluster.add('a2', 'edge').start({ tree: '.' });
  await edge.ready();
  let lost = 0;
  for (const room of ['one', 'two', 'three']) {
    const witness = await editor(cluster.b, room), { text, provider } = openEditor(edge.http, room);
    const synced = new Promise(resolve => provider.once('sync', resolve));
    await (control ? synced : new Promise(resolve => provider.once('status', resolve)));
    text.insert(0, 'hello');
    await synced;
    provider.destroy();
    if (!await until(5, () => witness.text.length)) lost++;
  }
  if (lost) defect(`${lost} of 3 clients waited for "sync" before they closed, and their edits were not saved`);
  return 'the edits were saved';
});
