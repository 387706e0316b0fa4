// Happens: nothing so far. Honest clients pipeline, half-close, and send tiny TLS records, large bodies and odd text.
// Should: every request is answered, in order and unchanged, and no buffer leaks or is used after it was freed.
// TREE= runs another checkout. ANSWERS= names a file for the answers to odd text, to compare two builds. PARTS= chooses parts.
const fs = require('fs'), net = require('net'), tls = require('tls'), http2 = require('http2'), https = require('https'), { Duplex } = require('stream'), { once } = require('events'), { execFileSync, execFile } = require('child_process');
const { check, defect, say, sleep, until, together, tmp, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');
const { npm } = require('./lib/yjs');

const { TREE = '.', ANSWERS, PARTS = 'text,pipeline,bodies,sockets,http2,jdk,yjs,aborts', SEED = 1, ROUNDS = 150 } = process.env, wrong = [];
process.env.NODE_TLS_REJECT_UNAUTHORIZED = '0';
let seed = Number(SEED), serial = 0, plain, secure;
const random = n => (seed = seed * 48271 % 2147483647) % n, pick = list => list[random(list.length)];
const fail = what => { wrong.push(what); say(`WRONG ${what}`); };
const pool = (width, count, fn) => { let next = 0; return together(width, async () => { while (next < count) await fn(next++); }); };

/** A connection whose records are gathered, and leave together. */
async function dial(version) {
  const tcp = net.connect({ port: (version === 'plain' ? plain : secure).http, host: '127.0.0.1', allowHalfOpen: true, noDelay: true }).on('error', error => line.error = error.code);
  let held, stream = tcp;
  const line = { tcp, chunks: [], get got() { return (this.chunks = [Buffer.concat(this.chunks)])[0]; } };
  await once(tcp, 'connect');
  if (version !== 'plain') {
    const under = new Duplex({ read() {}, write(bytes, _, done) { if (held) held.push(bytes); else tcp.write(bytes); done(); } });
    tcp.on('data', bytes => under.push(bytes));
    stream = tls.connect({ socket: under, allowHalfOpen: true, rejectUnauthorized: false, minVersion: version, maxVersion: version }).on('error', error => line.error = error.code);
    await once(stream, 'secureConnect');
  }
  stream.on('data', bytes => line.chunks.push(bytes));
  tcp.on('end', () => line.ended = true).on('close', () => line.ended = true);
  line.send = async (pieces, ending, slice) => {
    held = stream === tcp ? [...pieces] : [];
    if (stream !== tcp) {
      for (const piece of pieces) await new Promise(resolve => stream.write(piece, resolve));
      if (ending === 'notify') await new Promise(resolve => stream.end(resolve));
    }
    const all = Buffer.concat(held), step = slice ? Math.max(slice, all.length / 40 | 0) : all.length;
    held = null;
    for (let at = 0; at < all.length; at += step) { tcp.write(all.subarray(at, at + step)); if (slice) await sleep(1); }
    if (ending === 'notify' || ending === 'fin') tcp.end();
    if (ending === 'reset') setTimeout(() => tcp.destroyed || tcp.resetAndDestroy(), random(8));
  };
  return line;
}
function cut(messages, size) {
  if (!size) return messages;
  const all = Buffer.concat(messages), step = Math.max(size, Math.ceil(all.length / 1500));
  return Array.from({ length: Math.ceil(all.length / step) }, (_, i) => all.subarray(i * step, (i + 1) * step));
}
const bytes = (...parts) => Buffer.concat(parts.map(part => Buffer.from(part)));
function post(what, body, { chunk, more = '' } = {}) {
  body = Buffer.from(body);
  const head = `POST /v1/objects/${what} HTTP/1.1\r\nHost: 127.0.0.1\r\n${more}`;
  if (!chunk) return bytes(`${head}Content-Length: ${body.length}\r\n\r\n`, body);
  return Buffer.concat([bytes(`${head}Transfer-Encoding: chunked\r\n\r\n`), ...cut([body], chunk).map(part => bytes(`${part.length.toString(16)}\r\n`, part, '\r\n')), bytes(pick(['0\r\n\r\n', '0\r\nX-Sum: 1\r\n\r\n']))]);
}
function responses(all) {
  const list = [];
  for (let at = 0, end; (end = all.indexOf('\r\n\r\n', at)) >= 0;) {
    const head = all.toString('latin1', at, end), length = Number(/content-length: (\d+)/i.exec(head)?.[1] ?? 0);
    if ((at = end + 4 + length) > all.length) break;
    list.push({ status: Number(head.slice(9, 12)), text: all.toString('utf8', end + 4, at) });
  }
  return list;
}
function frame(payload, first = 0x81) {
  payload = Buffer.from(payload);
  const head = Buffer.alloc(payload.length < 126 ? 6 : payload.length < 65536 ? 8 : 14);
  head[0] = first;
  head[1] = 0x80 | { 6: payload.length, 8: 126, 14: 127 }[head.length];
  if (head.length === 8) head.writeUInt16BE(payload.length, 2);
  if (head.length === 14) head.writeUInt32BE(payload.length, 6);
  return Buffer.concat([head, payload]);
}
function answers(all) {
  const list = [];
  for (let at = all.indexOf('\r\n\r\n') + 4; at > 3 && at + 2 <= all.length;) {
    const short = all[at + 1], start = at + (short === 126 ? 4 : short === 127 ? 10 : 2);
    if (start > all.length) break;
    const end = start + (short === 126 ? all.readUInt16BE(at + 2) : short === 127 ? all.readUInt32BE(at + 6) : short);
    if (end > all.length) break;
    if (all[at] === 0x81 && /^\{"t":"(result|error)/.test(all.toString('latin1', start, start + 14))) list.push(all.toString('utf8', start, end));
    at = end;
  }
  return list;
}
async function socket(version, object) {
  const line = await dial(version);
  await line.send([bytes(`GET /v1/objects/${object} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n`)]);
  await until(20, () => line.got.includes('hello'), 'a hello');
  return line;
}
const call = (id, method, args) => frame(bytes(`{"t":"call","id":${id},"method":"${method}","args":`, args, '}'));
const way = endings => ({ version: pick(['plain', 'TLSv1.2', 'TLSv1.3', 'TLSv1.3']), size: pick([0, 0, 1, 7, 100, 512, 1400, 16384]), slice: pick([0, 0, 0, 13, 1460]), ending: pick(endings) });
const long = length => Array.from({ length: length / 10 }, (_, i) => `${i}é `.padEnd(9)).join('');
const settle = (line, isDone) => until(15, async () => isDone() || (line.ended && (await sleep(200), true)));

const parts = {
  async text() {
    const atoms = ['a', 'abc', 'abcdefg', 'é', '€', '😀', '名', '\\u0000', '\\u00ff', 'ÿ', '\\ud83d\\ude00', '\\ud83d', '\\ude00', '\\"', '\\\\', '\\n', '\\/', '\ufeff', '\uffff', '\u{10ffff}', '\\u20ac', 'x'.repeat(70), ' '];
    const bad = [[0xff], [0xc0, 0x80], [0xc3], [0xed, 0xa0, 0xbd], [0xf4, 0x90, 0x80, 0x80], [0x80], [0xe2, 0x82], [1]], cases = [];
    for (let i = 0; i < 1200; i++) {
      const word = () => bytes('"', ...Array.from({ length: random(5) }, () => random(40) ? pick(atoms) : pick(bad)), '"'), map = () => bytes('{', word(), ':', word(), ',', word(), ':', word(), '}');
      cases.push([['text', bytes('{"text":', word(), '}')], ['names', bytes('{"value":', map(), '}')], ['keep', bytes('{"value":', map(), '}')],
        ['pair', bytes(`{"${pick(['value', '\\u0076alue'])}":{"${pick(['größe', 'gr\\u00f6\\u00dfe'])}":`, word(), `,"${pick(['名前', '\\u540d前', '名'])}":`, word(), '}}')]][i % 4]);
    }
    for (const length of [4000, 49000, 51000]) for (const letter of ['x', '€', '😀']) cases.push(['keep', bytes(`{"value":{"${letter.repeat(length)}":1}}`)]);
    for (const body of ['\ufeff{"text":"a"}', ' {"text":"a"} ', '{"text":"a"}x', '', '{"text":"a","text":"b"}']) cases.push(['text', bytes(body)]);
    const lines = [];
    await pool(4, Math.ceil(cases.length / 50), async n => {
      const some = cases.slice(50 * n, 50 * n + 50), line = await dial('plain'), ws = await socket('plain', `mirror/s${n}`);
      await line.send(some.map(([method, args]) => post(`mirror/h${n}/${method}`, args)));
      await ws.send(some.map(([method, args], i) => call(i + 1, method, args)));
      await until(20, () => responses(line.got).length === some.length && (ws.ended || answers(ws.got).length === some.length));
      const overHttp = responses(line.got), overSocket = answers(ws.got);
      some.forEach(([, args], i) => {
        const framed = overSocket.find(text => JSON.parse(text).id === i + 1);
        lines[50 * n + i] = `${JSON.stringify(args.toString('latin1').slice(0, 200))} ${overHttp[i]?.status} ${overHttp[i]?.text.slice(0, 300)} | ${framed?.slice(0, 300)}`;
        for (const got of [overHttp[i]?.status === 200 && JSON.parse(overHttp[i].text), framed && JSON.parse(framed).value].filter(Boolean)) {
          if (!require('buffer').isUtf8(args) || !require('util').isDeepStrictEqual(got, Object.values(JSON.parse(String(args).trim()))[0])) fail(`changed: ${lines[50 * n + i]}`);
        }
      });
      line.tcp.destroy();
      ws.tcp.destroy();
    });
    if (ANSWERS) fs.writeFileSync(ANSWERS, lines.join('\n'));
  },
  pipeline: () => pool(8, ROUNDS, async () => {
    const how = { ...way(['open', 'notify', 'notify', 'fin', 'header']), count: pick([1, 1, 2, 13, 63, 64, 65, 66, 129]) }, line = await dial(how.version), name = serial++;
    const sent = Array.from({ length: how.count }, (_, i) => post(`mirror/p${name % 4}/text`, `${pick(['', ' ', '\t'])}{"text":"${name}-${i}"}`, { chunk: pick([0, 0, 1]), more: how.ending === 'header' && i === how.count - 1 ? 'Connection: close\r\n' : '' }));
    await line.send(cut(sent, how.size), how.ending, how.slice);
    await settle(line, () => responses(line.got).length === how.count);
    const right = responses(line.got).filter(({ text }, i) => text === `"${name}-${i}"`).length;
    if (right !== how.count) fail(`pipeline ${JSON.stringify(how)}: ${right} right, ended ${line.ended} ${line.error}`);
    else if (how.ending !== 'open' && !await until(4, () => line.ended)) fail(`pipeline ${JSON.stringify(how)}: never closed`);
    line.tcp.destroy();
  }),
  bodies: () => pool(3, ROUNDS / 3, async () => {
    const how = { ...way(['open', 'notify', 'fin']), length: pick([20000, 70000, 300000, 1000000]), chunk: pick([0, 0, 1, 8192, 16384, 100000]), count: pick([1, 2]) }, line = await dial(how.version), text = long(how.length);
    await line.send(cut(Array(how.count).fill(post('mirror/big/text', JSON.stringify({ text }), how)), how.size), how.ending, how.slice);
    await settle(line, () => responses(line.got).length === how.count);
    const got = responses(line.got);
    if (got.filter(answer => answer.text === `"${text}"`).length !== how.count) fail(`body ${JSON.stringify(how)}: ${got.map(answer => answer.status)}, ended ${line.ended} ${line.error}`);
    line.tcp.destroy();
  }),
  sockets: () => pool(6, ROUNDS, async () => {
    const how = { ...way(['open', 'open', 'notify', 'fin', 'frame']), count: pick([1, 20, 63, 64, 65, 130, 400, 1200]), padding: pick([0, 0, 0, 100000, 900000]) }, object = `counter/s${serial++}`, line = await socket(how.version, object);
    const sent = Array.from({ length: how.count }, (_, i) => call(i + 1, 'add', `{"by":1${' '.repeat(i === how.count >> 1 ? how.padding : 0)}}`));
    if (how.ending === 'frame') sent.push(frame([3, 232], 0x88));
    await line.send(cut(sent, how.size), how.ending, how.slice);
    await settle(line, () => how.ending === 'open' && answers(line.got).length === how.count);
    let value;
    if (!await until(3, async () => (value = (await read(plain, `${object}/get`)).text).match(/\d+/)?.[0] === String(how.count)) || (how.ending === 'open' ? answers(line.got).length !== how.count : !line.ended)) {
      (how.ending === 'open' || !line.ended ? fail : say)(`socket ${JSON.stringify(how)}: ${answers(line.got).length} answers, ${answers(line.got).filter(text => text.includes('"error"')).length} errors, counter ${value}, ended ${line.ended} ${line.error}`);
    }
    line.tcp.destroy();
  }),
  http2: () => pool(2, 8, async n => {
    const session = http2.connect(`${n % 4 ? 'https' : 'http'}://127.0.0.1:${(n % 4 ? secure : plain).http}`, { maxSessionMemory: 200 }).on('error', error => fail(`http2 ${error.message}`));
    await once(session, 'remoteSettings');
    if (n % 2) session.socket.setMaxSendFragment(512);
    await pool(100, 400, async i => {
      const text = long(i % 100 ? 50 : 500000), stream = session.request({ ':method': 'POST', ':path': `/v1/objects/mirror/t${i % 4}/text` }).on('error', () => {}).setEncoding('utf8');
      let got = '';
      stream.on('data', chunk => got += chunk).setTimeout(15000, () => stream.close()).end(JSON.stringify({ text }));
      await new Promise(resolve => stream.on('close', resolve));
      if (got !== `"${text}"`) fail(`http2 ${n}/${i}: ${got.slice(0, 150)}`);
    });
    session.close();
  }),
  yjs: () => pool(2, 4, async n => {
    const open = async () => {
      const doc = new (npm('yjs').Doc)(), provider = new (npm('y-websocket').WebsocketProvider)(`wss://127.0.0.1:${secure.http}/yjs`, `room${n}`, doc, { WebSocketPolyfill: npm('ws'), disableBc: true });
      await until(30, () => provider.synced, 'a document');
      provider.on('connection-close', event => event && fail(`a Yjs socket closed with ${event.code}`));
      return { text: doc.getText('text'), provider };
    };
    const writer = await open(), reader = await open();
    if (n % 2) writer.provider.ws._socket.setMaxSendFragment(512);
    for (let i = 0; i < 3000; i++) { writer.text.insert(writer.text.length, i % 1000 === 500 ? long(400000) : 'é'); if (i % 3 === 0) await new Promise(setImmediate); }
    if (n > 1) writer.provider.disconnect();
    if (!await until(20, () => reader.text.length === writer.text.length) || String(reader.text) !== String(writer.text)) fail(`yjs ${n}: ${reader.text.length} of ${writer.text.length}`);
    writer.provider.destroy();
    reader.provider.destroy();
  }),
  aborts: () => pool(10, 2 * ROUNDS, async n => {
    const how = way(['reset', 'reset', 'fin', 'notify']), line = n % 2 ? await socket(how.version, 'mirror/gone') : await dial(how.version);
    const all = Buffer.concat(Array.from({ length: pick([1, 5, 200]) }, (_, i) => JSON.stringify({ text: long(i % 70 ? 20 : 100000) })).map((args, i) => n % 2 ? call(i + 1, 'text', args) : post('mirror/gone/text', args, { chunk: pick([0, 3000]) })));
    await line.send(cut([all.subarray(0, 1 + random(all.length))], how.size), how.ending, how.slice);
    if (!await until(15, () => line.ended)) fail(`abort ${n % 2 ? 'socket' : 'http'} ${JSON.stringify(how)}: never closed`);
    line.tcp.destroy();
  }),
  async jdk() {
    const run = require('util').promisify(execFile), { stdout } = await run(`${process.env.JAVA_HOME}/bin/java`, [`${__dirname}/lib/MirrorCalls.java`, secure.http, `${tmp}/https/tls.crt`]);
    (stdout.startsWith('0 ') ? say : fail)(stdout.trim());
  },
};

check(async () => {
  fs.mkdirSync(`${tmp}/https`);
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-subj', '/CN=localhost', '-addext', 'subjectAltName=IP:127.0.0.1', '-keyout', `${tmp}/https/tls.key`, '-out', `${tmp}/https/tls.crt`], { stdio: 'ignore' });
  const cluster = await Cluster.start({}, { tree: TREE, apps: [await jar('Mirror.java')], heap: '1g -Dio.netty.leakDetection.level=simple -Dio.netty.leakDetection.samplingInterval=1 -Dio.netty.leakDetection.targetRecords=0' });
  for (const [id, roles] of Object.entries(THREE_NODES)) cluster.add(id, roles);
  [plain, secure] = cluster.nodes;
  secure.ownFlags = ['--https-dir', `${tmp}/https`];
  for (const node of cluster.nodes) node.start();
  await plain.ready();
  await cluster.c.ready();
  await until(30, () => new Promise(resolve => https.get(`https://127.0.0.1:${secure.http}/readyz`, { agent: false }, answer => resolve(answer.resume().statusCode === 200)).on('error', () => resolve())), 'HTTPS');
  await must(write(plain, 'counter/first/add', { by: 1 }));
  say('ready');
  for (const part of PARTS.split(',')) { await parts[part](); say(`${part} is done`); }
  for (const node of [plain, secure]) execFileSync(`${process.env.JAVA_HOME}/bin/jcmd`, [node.child.pid, 'GC.run']);
  await pool(4, 20, async n => (await socket(n % 2 ? 'plain' : 'TLSv1.3', 'mirror/last')).tcp.destroy());
  for (const node of cluster.nodes) {
    if (!node.alive) fail(`${node.id} ended: ${node.lastWords}`);
    const log = fs.readFileSync(`${node.data}.log`, 'utf8');
    if (ANSWERS) fs.writeFileSync(`${ANSWERS}.${node.id}.log`, log);
    for (const line of new Set(log.match(/(LEAK|IllegalReferenceCount|OutOfMemory|Closing the connection).{0,100}/g))) fail(`${node.id} logged ${line}`);
  }
  if (wrong.length) defect(`${wrong.length} wrong, first ${wrong[0]}`);
  return 'everything arrived whole';
});
