// Happens: an editor of a Yjs room deletes one letter, and then nobody types for 5 s. The sweep of deleted text drops the room's events, and every editor's socket is closed with 4404, "your document has been deleted". y-websocket 3.1 then stops reconnecting, and docs/yjs.md tells the page to clear its local copy.
// Should: 4404 comes only for a room that was deleted, and an editor that has every event stays connected. (With --control the editor inserts a letter.) This needs the package registry.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, SMALL, editor } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, SMALL);
  const ann = await editor(a, 'yjs', 'notes'), bob = await editor(b, 'yjs', 'notes');
  ann.text.insert(0, 'hello');
  await until(20, () => bob.text.length, 'an edit to arrive');
  bob.provider.on('connection-close', event => say(`closed: ${event?.code} ${event?.reason}`));
  if (control) ann.text.insert(0, '!');
  else ann.text.delete(0, 1);
  await sleep(15000);
  const closes = [...ann.closes, ...bob.closes];
  if (closes.length) defect(`the editors of a room that was never deleted were closed with ${closes}`);
  return 'the editors stayed connected';
});
