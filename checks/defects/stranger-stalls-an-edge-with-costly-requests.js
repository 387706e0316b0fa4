// Happens: a stranger with no token sends, on 1,000 connections, requests that are within all limits but dear to parse. The edge's loops are busy with them, and an honest client's writes wait for longer than 10 s.
// Should: honest writes go on. (Control: as many bytes on as many connections, in a form that is cheap to parse.)
// WAY=fold (the default): one header that is folded over 15,000 lines. WAY=settings: SETTINGS frames of HTTP/2 with 2,700 entries. WAY=query: upgrades with 13,000 parameters.
// These have no control. WAY=escapes: upgrades whose query is 20,000 percent escapes. WAY=hpack: requests of HTTP/2 with 110,000 headers of one byte each.
// WAY=extensions: chunks with 15,000 extensions each. WAY=hangup: more frames than the edge decodes, so that megabytes wait in each socket when the stranger ends.
const { spawn } = require('child_process'), fs = require('fs'), net = require('net');

const { WAY = 'fold', CONNECTIONS = 1000, FOR_SECONDS = 25 } = process.env, isControl = process.argv.includes('--control');

function frame(type, payload, flags = 0, stream = 0) {
  const head = Buffer.alloc(9);
  head.writeUIntBE(payload.length, 0, 3);
  head[3] = type;
  head[4] = flags;
  head.writeUInt32BE(stream, 5);
  return Buffer.concat([head, payload]);
}

function flood(port) {
  const get = (target, headers) => Buffer.from(`GET ${target} HTTP/1.1\r\nHost: 127.0.0.1\r\n${headers}\r\n`);
  const settings = Buffer.concat(Array.from({ length: 2700 }, (_, i) => Buffer.from([1 + (i >> 8), i & 255, 0, 0, 0, 1])));
  const query = Array.from({ length: 13000 }, (_, i) => i.toString(36)).join(isControl ? '_' : '&');
  const preface = Buffer.concat([Buffer.from('PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n'), frame(4, Buffer.alloc(0))]);
  const upgrade = 'Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n';
  const indexed = Buffer.alloc(16000, 0x90), repeat = (count, bytes) => Buffer.concat(Array(count).fill(bytes));
  const manyHeaders = stream => Buffer.concat([frame(1, indexed, 1, stream), repeat(5, frame(9, indexed, 0, stream)), frame(9, indexed, 4, stream)]);
  const [first, again] = {
    fold: ['', isControl ? get(`/healthz?${'c'.repeat(30000)}`, `A: ${'c'.repeat(30000)}\r\n`) : get('/healthz', `A: b\r\n${' c\r\n'.repeat(15000)}`)],
    settings: [preface, Buffer.concat(Array(4).fill(frame(isControl ? 77 : 4, settings)))],
    query: ['', get(`/v1/objects/chat/news?${query}`, upgrade)],
    escapes: ['', get(`/v1/objects/chat/news?a=${'%01'.repeat(20000)}`, upgrade)],
    hpack: [preface, manyHeaders],
    extensions: [get('/healthz', 'Transfer-Encoding: chunked\r\n'), repeat(16, Buffer.from(`1${';a=b'.repeat(15000)}\r\nc\r\n`))],
    hangup: [Buffer.concat([preface, repeat(400, frame(77, indexed))]), repeat(100000, frame(6, Buffer.alloc(8)))],
  }[WAY];
  function open() {
    const tcp = net.connect(port, '127.0.0.1').on('error', () => {}).on('close', () => setTimeout(open, 20));
    // A socket with unread bytes is reset when its process ends, which the edge learns at once.
    if (WAY === 'hangup') tcp.pause();
    else tcp.resume();
    let stream = -1;
    const send = bytes => tcp.destroyed || tcp.write(bytes, () => setTimeout(send, 2, Buffer.isBuffer(again) ? again : again(stream += 2)));
    send(first);
  }
  for (let i = 0; i < CONNECTIONS; i++) open();
}

async function main() {
  const { defect, children, sleep, THREE_NODES } = require('./lib'), { secured, call } = require('./lib/secured');
  const { a, b, nodes } = await secured(THREE_NODES, { links: true });
  for (let i = 0; i < 50; i++) await Promise.all([a, b].map(node => call(node, `counter/at-${node.id}/add`, { by: 1 })));
  const stranger = spawn(process.execPath, process.argv.slice(1), { env: { ...process.env, FLOODED_PORT: a.http } });
  children.push(stranger);
  setTimeout(() => stranger.kill('SIGKILL'), FOR_SECONDS * 1000);
  const [atA, atB] = await Promise.all([a, b].map(async node => {
    let slowest = 0;
    // The edge reads all that is left in the stranger's sockets when those close.
    for (const end = Date.now() + (Number(FOR_SECONDS) + 3) * 1000; Date.now() < end; await sleep(100)) {
      const began = Date.now();
      await call(node, `counter/at-${node.id}/add`, { by: 1 }, 60);
      slowest = Math.max(slowest, Date.now() - began);
    }
    return slowest;
  }));
  const shortages = fs.readFileSync(`${a.data}.log`, 'utf8').split('OutOfMemoryError').length - 1;
  const outcome = `the slowest honest write took ${atA} ms at the flooded edge and ${atB} ms at another, and its log names OutOfMemoryError ${shortages} times`;
  for (const node of nodes.filter(node => !node.alive)) defect(`${node.id} ended: ${node.lastWords}`);
  if (Math.max(atA, atB) > 10000 || shortages) defect(outcome);
  return outcome;
}

if (process.env.FLOODED_PORT) flood(Number(process.env.FLOODED_PORT));
else require('./lib').check(main);
