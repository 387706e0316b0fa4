// A hostile client, in a process of its own so that it cannot make the recorder late. Usage: attacker.js ATTACK HTTP_PORT LINK_PORT
const net = require('net'), { randomBytes } = require('crypto'), { sleep } = require('../util');

const [attack, httpPort, linkPort] = process.argv.slice(2), SECONDS = 20;
const upgrade = target => `GET /v1/objects/${target} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n`
  + 'Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n';
const http2Frame = (type, flags, stream, payload) => Buffer.from([0, 0, payload.length, type, flags, 0, 0, stream >> 8, stream & 255, ...payload]);

const AHEAD = Buffer.from(`GET /healthz HTTP/1.1\r\nX: ${'x'.repeat(20000)}\r\n\r\n`.repeat(2)
  + ('GET /console/cluster.js HTTP/1.1\r\n\r\n' + 'A / HTTP/1.1\r\n\r\n'.repeat(10)).repeat(1500));
const STREAMS = Buffer.concat([Buffer.from('PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n'), http2Frame(4, 0, 0, [0, 4, 0, 0, 0, 0]), // no room for any answer's body
  ...Array.from({ length: 256 }, (_, i) => http2Frame(1, 5, 2 * i + 1, [0x82, 0x86, 0x84, 0x01, 0x01, 0x78]))]);
const EMPTY_FRAMES = Buffer.alloc(1.2e6, Buffer.from([0x82, 0x80, 0, 0, 0, 0]));

/** For each attack: how many connections it opens in a second, and what it does on the `i`th. */
const [perSecond, act] = {
  'send-ahead': [100, tcp => tcp.write(AHEAD)],
  'unread-http2': [200, tcp => tcp.resume().write(STREAMS)],
  'empty-frames': [30, tcp => tcp.once('data', () => tcp.write(EMPTY_FRAMES)).write(upgrade('sundry/lobby'))],
  'long-urls': [300, tcp => tcp.resume().write(upgrade(`sundry/lobby?x=${'%01'.repeat(21000)}`))],
  'resume-and-hang-up': [400, (tcp, i) => tcp.on('data', data => data.includes('"hello"') && tcp.destroy()).write(upgrade(`ledger/plain-${i % 150}?after=0`))],
  'endless-headers': [300, tcp => tcp.write(`POST /v1/objects/sundry/lobby/add HTTP/1.1\r\nX: ${'x'.repeat(30000)}`)],
  'link-garbage': [200, (tcp, i) => tcp.write(i % 2 ? randomBytes(20000) : 'TENURE')],
}[attack];

process.on('disconnect', () => process.exit(1));
(async () => {
  let count = 0;
  for (const end = Date.now() + SECONDS * 1000; Date.now() < end; await sleep(100)) {
    for (let i = 0; i < perSecond / 10; i++) act(net.connect(Number(attack === 'link-garbage' ? linkPort : httpPort), '127.0.0.1').on('error', () => {}), count++);
  }
  process.send(count, () => process.exit(0));
})();
