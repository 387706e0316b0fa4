// Happens: a token that may only read asks Yjs rooms whether they lack an update. Each question is within the limit on bodies, but takes a hundred times its size once it is parsed, and a host parses many at once.
// Should: no node ends, and honest writes go on. (Control: questions of the same size that hold one long text.)
const { check, defect, control, say, sleep, together, THREE_NODES, request, show } = require('./lib');
const { secured, token, bearer, call, varint } = require('./lib/secured');

const { ROOMS = 64, AT_ONCE = 64, FOR_SECONDS = 40, SHAPE = 'structs', WRITTEN } = process.env, BYTES = 760000;
const counted = text => Buffer.concat([varint(text.length), Buffer.from(text)]);
const updateOf = (client, structs, encoded) => Buffer.concat([varint(1), varint(structs), varint(client), varint(0), encoded, varint(0)]).toString('base64');
const inRoot = (kind, content) => Buffer.concat([Buffer.from([kind, 1]), counted('text'), content]);
const textOf = (client, text) => updateOf(client, 1, inRoot(4, counted(text)));
const QUESTIONS = {
  text: textOf(1, 'x'.repeat(BYTES)),
  structs: updateOf(1, BYTES / 2, Buffer.alloc(BYTES, Buffer.from([0, 1]))),
  json: updateOf(1, 1, inRoot(2, Buffer.concat([varint(BYTES / 2), Buffer.alloc(BYTES, counted('1'))]))),
};

check(async () => {
  const { a, nodes } = await secured(THREE_NODES, { links: true }), headers = bearer(token('reader', ROOMS > 1 ? 'read:yjs/room-*' : 'read:yjs/room-0'));
  await call(a, 'counter/honest/add', { by: 1 });
  if (WRITTEN) await together(Number(ROOMS), i => call(a, `yjs/room-${i}/edit`, { update: textOf(2, 'hello') }));
  const body = JSON.stringify({ update: QUESTIONS[control ? 'text' : SHAPE] }), end = Date.now() + FOR_SECONDS * 1000, answers = {}, failures = [];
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
    honest('yjs/room-0/edit', () => ({ update: textOf(++editor, 'x') })),
    together(Number(AT_ONCE), async i => {
      while (goesOn()) {
        const answer = await request(a, 'POST', `/v1/objects/yjs/room-${i % ROOMS}/lacks`, { headers, body });
        const kind = `${show(answer)} ${answer.body?.detail?.replace(/\d+/g, 'N').slice(0, 90) ?? ''}`;
        answers[kind] = (answers[kind] ?? 0) + 1;
        if (answer.status !== 200) await sleep(200);
      }
    }),
  ]);
  say(`the reader got ${JSON.stringify(answers)}`);
  const ended = nodes.filter(node => !node.alive).map(node => `${node.id} ended (${node.lastWords})`);
  if (ended.length) defect(ended.join(', '));
  if (failures.length || slowest > 10000) defect(`${failures.length} honest writes failed, and one took ${slowest} ms. ${failures[0] ?? ''}`);
  return `no node ended, and no honest write took over ${slowest} ms`;
});
