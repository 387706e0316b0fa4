// Happens: eight people open one Yjs document of 10 MB over lines of 4 Mbit/s, through an edge with 256 MiB of heap. Each download is cut off for the next, and starts again.
// Should: "further clients wait their turn", and each gets the document in its 20 s. (Control: one reader.)
const { randomBytes } = require('crypto');
const { check, defect, control, say, until, together, Cluster, THREE_NODES } = require('../typescript/lib');
const { Y, editor } = require('../clients/lib/editors'), { slowLine } = require('../clients/lib/line');
const { HEAP = '256m', READERS = 8, MB = 10 } = process.env;

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { heap: HEAP, flags: ['--warm-up=false'] });
  const author = editor(b, 'album'), witness = editor(b, 'album'), count = ({ doc }) => doc.getMap('photos').size;
  await author.synced();
  for (let i = 0; i < 10 * MB; i++) {
    author.doc.getMap('photos').set(`p${i}`, new Uint8Array(randomBytes(100_000)));
    if (i % 10 === 9) await until(30, () => count(witness) > i, 'the photos');
  }
  const line = await slowLine(a, 500_000), readers = await together(control ? 1 : READERS, () => editor(line, 'album'));
  await until(90, () => readers.every(count));
  const closes = readers.flatMap(it => it.closes), done = readers.filter(count).length;
  say(`${done} of ${readers.length} readers have the document; ${closes.length} closes: ${[...new Set(closes)].join('; ')}`);
  if (!done) defect('after 90 s, no reader has a document that takes 20 s to arrive');
  return 'downloads finish';
});
