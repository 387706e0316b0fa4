// Happens: an editor is connected, sends an edit before the document has arrived, and closes in order. The edge has read that edit, drops it, and confirms the close as if all were well.
// Should: the edit is saved, as it is with --control, where the editor waits for "sync" first. Or the close says that it was not.
const { once } = require('events');
const { check, defect, control, until, say, Cluster, THREE_NODES } = require('./lib');
const { editor, openEditor } = require('./lib/yjs');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES), lost = [];
  for (const room of ['one', 'two', 'three']) {
    const witness = await editor(b, room), { text, provider } = openEditor(a.http, room);
    await new Promise(resolve => control ? provider.on('sync', resolve) : provider.on('status', ({ status }) => status === 'connected' && resolve()));
    const closed = once(provider.ws, 'close');
    text.insert(0, 'hello');
    provider.destroy();
    const [code] = await closed;
    await until(10, () => witness.text.length);
    say(`${room}: closed with ${code}, and the room has "${witness.text}"`);
    if (!witness.text.length && [1000, 1005].includes(code)) lost.push(room);
  }
  if (lost.length) defect(`${lost.length} of 3 edits were sent on an open socket that then closed in order, and were not saved`);
  return 'no edit was dropped silently';
});
