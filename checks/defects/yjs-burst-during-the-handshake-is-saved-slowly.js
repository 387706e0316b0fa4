// Happens: a new client makes many small edits just after its socket has opened, waits for "sync", and closes. Each edit takes a durable call of its own, so the close is not confirmed in the 30 s that the client waits.
// Should: they are saved in a few calls, as they are with --control, where the edits are made after "sync".
const { once } = require('events');
const { check, defect, control, sleep, say, Cluster, THREE_NODES } = require('./lib');
const { editor, openEditor } = require('./lib/yjs');

const EDITS = 10_000;

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES), witness = await editor(b, 'table');
  const { doc, provider } = openEditor(a.http, 'table'), synced = new Promise(resolve => provider.once('sync', resolve));
  await (control ? synced : new Promise(resolve => provider.once('status', resolve)));
  for (let row = 0; row < EDITS; row++) doc.getMap('rows').set(`row ${row}`, 'v'.repeat(100));
  await synced;
  const began = Date.now(), closed = once(provider.ws, 'close'), rows = witness.doc.getMap('rows');
  provider.destroy();
  const [code] = await closed;
  say(`closed with ${code} after ${Date.now() - began} ms, and the room has ${rows.size} rows`);
  for (let seen = -1; seen < rows.size && rows.size < EDITS; await sleep(5000)) seen = rows.size;
  say(`in the end the room has ${rows.size} of ${EDITS} rows`);
  if (rows.size < EDITS || code === 1006) defect(`a client that waited for "sync" was closed with ${code}, and the room has ${rows.size} of its ${EDITS} rows`);
  return 'all rows were saved';
});
