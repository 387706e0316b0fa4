// Happens: a token that may write sends 64 Yjs rooms at once edits that go round the limit of 100,000 structs in a call. SHAPE=batch (the default) has four updates of 95,000 structs in one editAll, SHAPE=values one struct of 760,000 values, and SHAPE=deletions 190,000 deleted ranges.
// Should: no node ends, and honest writes go on. (Control: edits of the same size that hold one long text. TREE names another build.)
const { check, defect, control, say, sleep, together, THREE_NODES, request, show } = require('./lib');
const { secured, token, bearer, call, varint } = require('./lib/secured');

const { ROOMS = 64, AT_ONCE = 64, FOR_SECONDS = 40, SHAPE = 'batch', TREE = '.' } = process.env, BYTES = 760000;
const counted = text => Buffer.concat([varint(text.length), Buffer.from(text)]);
const updateOf = (client, structs, encoded) => Buffer.concat([varint(1), varint(structs), varint(client), varint(0), encoded, varint(0)]).toString('base64');
const inRoot = (kind, content) => Buffer.concat([Buffer.from([kind, 1]), counted('text'), content]);
const textOf = (client, text) => updateOf(client, 1, inRoot(4, counted(text)));
const EDITS = {
  text: () => [textOf(1, 'x'.repeat(BYTES))],
  batch: () => [1, 2, 3, 4].map(client => updateOf(client, BYTES / 8, Buffer.alloc(BYTES / 4, Buffer.from([0, 1])))),
  values: () => [updateOf(1, 1, inRoot(8, Buffer.concat([varint(BYTES), Buffer.alloc(BYTES, 126)])))],
  deletions: () => [Buffer.concat([varint(0), varint(1), varint(1), varint(BYTES / 4), ...Array.from({ length: BYTES / 4 }, (_, i) => Buffer.concat([varint(2 * i), varint(1)]))]).toString('base64')],
};

check(async () => {
  const { a, nodes } = await secured(THREE_NODES, { links: true, tree: TREE }), headers = bearer(token('writer', 'write:yjs/room-*'));
  await call(a, 'counter/honest/add', { by: 1 });
  const body = JSON.stringify({ batch: EDITS[control ? 'text' : SHAPE]() }), end = Date.now() + FOR_SECONDS * 1000, answers = {}, failures = [];
  const goesOn = () => Date.now() < end && nodes.every(node => node.alive);
  let slowest = 0, editor = 2;
  async function honest(what, args) {
    for (; goesOn(); await sleep(200)) {
      const began = Date.now(), answer = await call(a, what, args(), 12);
      if (answer.status !== 200) failures.push(`${what}: ${show(answer)} ${answer.body?.detail}`);
      slowest = Math.max(slowest, Date.now() - began);
    }
  }
  await Promise.all([
    honest('counter/honest/add', () => ({ by: 1 })),
    honest('yjs/other/edit', () => ({ update: textOf(++editor, 'x') })),
    together(Number(AT_ONCE), async i => {
      while (goesOn()) {
        const answer = await request(a, 'POST', `/v1/objects/yjs/room-${i % ROOMS}/editAll`, { headers, body });
        const kind = `${show(answer)} ${answer.body?.detail?.replace(/\d+/g, 'N').slice(0, 90) ?? ''}`;
        answers[kind] = (answers[kind] ?? 0) + 1;
        if (answer.status !== 200) await sleep(200);
      }
    }),
  ]);
  say(`the writer got ${JSON.stringify(answers)}`);
  const ended = nodes.filter(node => !node.alive).map(node => `${node.id} ended (${node.lastWords})`);
  if (ended.length) defect(ended.join(', '));
  if (failures.length || slowest > 10000) defect(`${failures.length} honest writes failed, and one took ${slowest} ms. ${failures[0] ?? ''}`);
  return `no node ended, and no honest write took over ${slowest} ms`;
});
