// Happens: an editor loads its cached copy of a room, with one letter typed offline, just after its socket has opened. The whole copy is stored beside the document and sent to every watcher, each time. Compaction does not remove the copies, and every later opening reads them all.
// Should: the room grows by the letter, as it does with --control, where the cache is loaded before the socket opens.
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, write, must } = require('./lib');
const { npm, editor, openEditor } = require('./lib/yjs');

const MEGABYTES = Number(process.env.MEGABYTES ?? 4), VISITS = Number(process.env.VISITS ?? 5);

check(async () => {
  const Y = npm('yjs'), { a, b } = await Cluster.start(THREE_NODES, { heap: process.env.HEAP ?? '1g' });
  const author = await editor(a, 'book'), watcher = await editor(b, 'book');
  const type = async megabytes => {
    for (let i = 0; i < megabytes * 10; i++) {
      author.text.insert(0, 'x'.repeat(100_000));
      await until(30, () => watcher.text.length === author.text.length, 'the text to arrive');
    }
  };
  const stored = async () => {
    let bytes = 0;
    for (let chunk = 0; chunk != null;) {
      const page = await must(write(b, 'yjs/book/since', { state: 'AA==', chunk }));
      bytes += Buffer.from(page.update, 'base64').length;
      chunk = page.next;
    }
    return bytes / 1e6;
  };
  await type(MEGABYTES);
  const before = await stored();
  let after;
  for (let visit = 1; visit <= VISITS; visit++) {
    const offline = new Y.Doc();
    Y.applyUpdate(offline, Y.encodeStateAsUpdate(watcher.doc));
    offline.getText('text').insert(0, '!');
    const cache = Y.encodeStateAsUpdate(offline), { doc, provider } = openEditor(a.http, 'book');
    if (!control) await new Promise(resolve => provider.once('status', resolve));
    Y.applyUpdate(doc, cache, 'cache');
    await until(40, () => provider.synced && watcher.text.length === offline.getText('text').length, 'the offline letter to arrive');
    provider.destroy();
    await sleep(500);
    say(`after visit ${visit}, the room's pages hold ${(after = await stored()).toFixed(1)} MB; at first they held ${before.toFixed(1)} MB`);
  }
  if (after < 1.5 * before) return 'the room grew by the letters';
  for (let i = 0; i < 60; i++) {
    author.doc.getMap('scratch').set('key', 'y'.repeat(70_000));
    await sleep(100);
  }
  await sleep(3000);
  defect(`${VISITS} letters took the room from ${before.toFixed(1)} to ${after.toFixed(1)} MB, and after 60 compactions it is ${(await stored()).toFixed(1)} MB`);
});
