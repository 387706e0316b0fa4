// Happens: the JSON parsers keep every member name that they have seen, thousands of them, however long, and no budget counts that. A token that may only read sends calls with a new long name in each, one at a time, and nodes run out of memory.
// Should: no client can make a node run out of memory. (Control: the same calls, all with one name.)
// WAY=yjs (the default) aims at a Yjs room's host, WAY=http at any object's host, and WAY=socket at an edge.
const { check, defect, control, say, sleep, THREE_NODES, request, show } = require('./lib');
const { secured, token, bearer, call, varint } = require('./lib/secured');
const { npm } = require('./lib/yjs');

const WAY = process.env.WAY ?? 'yjs', SECONDS = Number(process.env.FOR_SECONDS ?? 120);
const nameOf = (i, length) => `\u20ac${control ? 0 : i}`.padEnd(length, 'x');
const counted = text => Buffer.concat([varint(Buffer.byteLength(text)), Buffer.from(text)]);

/** Gives a function that sends one frame, and waits for its answer. */
async function overSocket(node, jwt) {
  const socket = new (npm('ws'))(`ws://127.0.0.1:${node.http}/v1/objects/chat/news`, { headers: bearer(jwt) }).on('error', () => {});
  let heard;
  const next = () => new Promise(resolve => heard = resolve);
  socket.on('message', text => heard(String(text))).on('close', () => heard('closed'));
  await next();
  return i => {
    const members = Array.from({ length: 20 }, (_, j) => `"${nameOf(20 * i + j, 49000)}":0`);
    socket.send(`{"t":"ping",${members}}`);
    return Promise.race([next(), sleep(12000)]);
  };
}

const post = async (node, jwt, what, args) => show(await request(node, 'POST', `/v1/objects/${what}`, { headers: bearer(jwt), body: JSON.stringify(args) }));

/** A Yjs update that embeds this JSON in a text. */
const embed = json => Buffer.concat([Buffer.from([1, 1, 1, 0, 5, 1]), counted('text'), counted(json), Buffer.from([0])]).toString('base64');

check(async () => {
  const { a, nodes } = await secured(THREE_NODES, { links: true }), jwt = token('reader', 'read:chat/news read:yjs/news');
  await call(a, 'chat/news/post', { text: 'first' });
  await call(a, 'yjs/news/edit', { update: embed('1') });
  const send = {
    socket: () => overSocket(a, jwt),
    http: () => i => post(a, jwt, 'chat/news/history', { [nameOf(i, 49000)]: 0 }),
    yjs: () => i => post(a, jwt, 'yjs/news/lacks', { update: embed(`{"${nameOf(i, 700000)}":0}`) }),
  }[WAY];
  const attack = await send(), end = Date.now() + SECONDS * 1000;
  let sent = 0, slowest = 0, failed = 0, answer;
  const goesOn = () => Date.now() < end && nodes.every(node => node.alive);
  const honest = (async () => {
    for (; goesOn(); await sleep(200)) {
      const began = Date.now();
      failed += (await call(a, 'counter/honest/add', { by: 1 })).status !== 200;
      slowest = Math.max(slowest, Date.now() - began);
    }
  })();
  while (goesOn() && sent < (WAY === 'yjs' ? 1500 : 7000)) {
    answer = await attack(sent++);
    if (sent % 200 === 1) say(`${sent} sent: ${String(answer).slice(0, 60)}`);
  }
  const ended = nodes.filter(node => !node.alive).map(node => `${node.id} ended (${node.lastWords})`);
  if (ended.length) defect(`after ${sent} requests of a reader, ${ended.join(', ')}`);
  await honest;
  if (failed || slowest > 10000) defect(`after ${sent} requests of a reader, ${failed} honest writes had failed, and one took ${slowest} ms`);
  return `${sent} requests did no harm, and no honest write took over ${slowest} ms`;
});
