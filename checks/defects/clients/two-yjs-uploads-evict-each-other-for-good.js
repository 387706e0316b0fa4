// Happens: two editors of different rooms come back with offline edits of 25 MB each, through one edge with 1 GiB of heap. The regions are 30 to 150 ms apart. Each upload gets the other closed with 1013, again and again, and neither is saved.
// Should: offline edits of up to 32 MiB merge. An edge with room for only one should finish that one. (Control: the second editor connects once the first is saved.)
const { randomBytes } = require('crypto');
const { check, defect, control, say, until, sleep, Cluster, THREE_NODES, read, must } = require('../typescript/lib');
const { Y, editor } = require('../clients/lib/editors');
const { HEAP = '1g', EDITORS = 2, MB = 25, WAIT = 90, FLAGS = '--rtt a-b=30,a-c=80,b-c=150' } = process.env;

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { heap: HEAP, flags: ['--warm-up=false', ...FLAGS.split(' ').filter(Boolean)] });
  const docs = Array.from({ length: EDITORS }, () => {
    const doc = new Y.Doc();
    for (let i = 0; i < 10 * MB; i++) doc.getMap('photos').set(`p${i}`, new Uint8Array(randomBytes(100_000)));
    return doc;
  });
  // A large update takes one event, once it is saved.
  const saved = new Set(), began = Date.now(), editors = [];
  docs.forEach((_, i) => new WebSocket(`ws://127.0.0.1:${b.http}/v1/objects/yjs/room${i}?after=0`).on('message', frame => {
    if (JSON.parse(frame).t === 'event' && !saved.has(i) && saved.add(i)) say(`room${i} is saved after ${(Date.now() - began) / 1000 | 0} s`);
  }));
  for (const [i, doc] of docs.entries()) {
    editors.push(editor(a, `room${i}`, doc));
    if (control) await until(WAIT, () => saved.has(i));
  }
  await until(WAIT, () => saved.size === docs.length);
  editors.forEach(({ closes }, i) => say(`editor ${i} was closed ${closes.length} times: ${[...new Set(closes)].join('; ')}`));
  if (saved.size < docs.length) defect(`after ${WAIT} s, ${saved.size} of ${docs.length} offline edits of ${MB} MB are saved`);
  return 'every offline edit is saved';
});
