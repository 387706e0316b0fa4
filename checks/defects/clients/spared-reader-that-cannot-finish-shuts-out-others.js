// Happens: three people on slow lines open a Yjs document of 20 MB, which would take them 45 s. y-websocket gives up after 30 s and starts again, so they never finish. The edge (256 MiB of heap) spares them all the same, and an editor of another room on a fast line is closed again and again with an offline edit of 6 MB.
// Should: the offline edit merges within seconds, as in ac941e04 (TREE=../old). (Control: no slow readers.)
const { randomBytes } = require('crypto');
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES } = require('../lib');
const { Y, editor } = require('../clients/lib/editors'), { slowLine } = require('../clients/lib/line');
const { HEAP = '256m', READERS = 3, MB = 20, EDIT = 6, RATE = 480e3, TREE = '.', WAIT = 70 } = process.env;
const tally = closes => [...new Set(closes)].map(it => `${closes.filter(c => c === it).length} x ${it}`).join('; ') || 'none';

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { heap: HEAP, tree: TREE, flags: ['--warm-up=false'] });
  const count = ({ doc }) => doc.getMap('photos').size, photo = (doc, i) => doc.getMap('photos').set(`p${i}`, new Uint8Array(randomBytes(100_000)));
  const author = editor(b, 'album'), witness = editor(b, 'album');
  await author.synced();
  for (let i = 0; i < 10 * MB; i++) {
    photo(author.doc, i);
    if (i % 10 === 9) await until(30, () => count(witness) > i, 'the photos');
  }
  author.provider.destroy(); witness.provider.destroy();
  say('the slow readers connect');
  const line = await slowLine(a, +RATE), slow = await together(control ? 0 : READERS, () => editor(line, 'album'));
  let saved;
  new WebSocket(`ws://127.0.0.1:${b.http}/v1/objects/yjs/other?after=0`).on('message', frame => { if (JSON.parse(frame).t === 'event') saved ??= Date.now(); });
  await sleep(7000);
  const doc = new Y.Doc();
  for (let i = 0; i < 10 * EDIT; i++) photo(doc, i);
  const began = Date.now(), writer = editor(a, 'other', doc), after = at => at ? `after ${((at - began) / 1000).toFixed(1)} s` : `not in ${WAIT} s`;
  await until(+WAIT, () => saved);
  say(`offline edit saved ${after(saved)}; closes: ${tally(writer.closes)}`);
  say(`${slow.filter(count).length} of ${slow.length} slow readers served; closes: ${tally(slow.flatMap(it => it.closes))}`);
  if (!(saved - began < 15000)) defect(`on a fast line, the offline edit was saved ${after(saved)}, with ${writer.closes.length} closes`);
  return 'the offline edit is saved at once';
});
