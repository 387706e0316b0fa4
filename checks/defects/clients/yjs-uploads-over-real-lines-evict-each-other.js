// Happens: fourteen editors of different rooms come back with offline edits of 8 MB each, over lines of 8 Mbit/s, through an edge with 256 MiB of heap. The upload that is nearest its end is closed for the others, again and again.
// Should: offline edits merge, and "while memory is short, it lets one large upload or download finish". Each needs 8 s. (Control: three editors, and each connects once the one before is saved.)
const { randomBytes } = require('crypto'), net = require('net'), { once } = require('events');
const { check, defect, control, say, until, sleep, Cluster, THREE_NODES } = require('../lib');
const { Y, editor } = require('../clients/lib/editors');
const { HEAP = '256m', EDITORS = control ? 3 : 14, MB = 8, RATE = 1e6, WAIT = 70, TREE = '.' } = process.env;

/** A line with a limit on each connection's speed upwards. */
async function slowUplink(node) {
  const server = net.createServer({ noDelay: true }, async client => {
    const edge = net.connect({ host: '127.0.0.1', port: node.http, noDelay: true });
    client.on('error', () => {});
    edge.on('error', () => {}).on('close', () => client.destroy()).pipe(client);
    try {
      let due = performance.now();
      for await (const data of client) {
        if (!edge.write(data)) await once(edge, 'drain');
        due = Math.max(due, performance.now() - 50) + 1000 * data.length / RATE;
        await sleep(Math.max(0, due - performance.now()));
      }
    } catch { /* One end has gone. */ }
    edge.destroy();
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  return { http: server.address().port };
}

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { heap: HEAP, tree: TREE, flags: ['--warm-up=false'] });
  const docs = Array.from({ length: EDITORS }, () => {
    const doc = new Y.Doc();
    for (let i = 0; i < 10 * MB; i++) doc.getMap('photos').set(`p${i}`, new Uint8Array(randomBytes(100_000)));
    return doc;
  });
  // A large update takes one event, once it is saved.
  const saved = new Set(), began = Date.now(), editors = [], line = await slowUplink(a);
  docs.forEach((_, i) => new WebSocket(`ws://127.0.0.1:${b.http}/v1/objects/yjs/room${i}?after=0`).on('message', frame => {
    if (JSON.parse(frame).t === 'event' && !saved.has(i) && saved.add(i)) say(`room${i} is saved after ${(Date.now() - began) / 1000 | 0} s`);
  }));
  for (const [i, doc] of docs.entries()) {
    editors.push(editor(line, `room${i}`, doc));
    if (control) await until(WAIT, () => saved.has(i));
  }
  await until(WAIT, () => saved.size === docs.length);
  const closes = editors.flatMap(it => it.closes);
  say(`${saved.size} of ${docs.length} saved; closes: ${[...new Set(closes)].map(it => `${closes.filter(c => c === it).length} x ${it}`).join('; ')}`);
  if (!saved.size) defect(`after ${WAIT} s, none of ${docs.length} offline edits of ${MB} MB is saved`);
  return 'uploads finish';
});
