// Happens: nothing so far. Clients cut their requests and frames into odd pieces and send them ahead, over HTTP/1.1, HTTP/2 and sockets, to slow and quick turns, while nodes are killed, frozen and cut off.
// Should: each answer is its call's own, and is what one copy that ran the saved history would have given. Arguments: seconds, faults, and flags for the nodes.
const net = require('net'), http2 = require('http2'), zlib = require('zlib'), fs = require('fs'), { isDeepStrictEqual: same } = require('util');
const { check, defect, sleep, together, say, Cluster, THREE_NODES, jar, read, write, must, show, newKey } = require('./lib');

const [seconds = 60, faults = 'kill,freeze,cut,term', ...flags] = process.argv.slice(2);
const below = n => Math.floor(Math.random() * n), pick = list => list[below(list.length)], chance = p => Math.random() < p, now = () => performance.now();
const names = ['m0', 'm1', 's0', 'mé✓😀', 'm/%2f ?', ...Array.from({ length: 12 }, (_, i) => `${i % 3 ? 'm' : 's'}-${i}`)], pathOf = name => `/v1/objects/slate/${encodeURIComponent(name)}`;
const anyName = () => chance(0.4) ? pick(names.slice(0, 3)) : pick(names);
const calls = [], events = [], breaches = [], counts = {}, count = what => counts[what] = (counts[what] ?? 0) + 1;
const breach = text => { if (breaches.push(text) <= 15) say(`BREACH ${text.slice(0, 600)}`); };
let running = true, serial = 0;

function newCall(name) {
  const tag = `t${++serial}`, key = () => `${pick('abc')}${below(500)}`, isWrite = chance(0.55), isSlow = isWrite && chance(0.04);
  if (!isWrite && chance(0.4)) return { name, method: 'glance', args: {}, answers: [] };
  const size = () => chance(0.01) ? pick([3000, 50000]) : pick([0, 1, 4, 5, 40, 300]);
  const reading = () => pick([`get ${key()}`, `up ${key()} ${pick([1, 5, 60])}`, `down ${key()} ${pick([1, 5, 60])}`, 'size']);
  const writing = () => chance(0.01) ? 'clear' : chance(0.04) ? `fill ${pick('abc')} ${below(300)} ${tag}` : chance(0.3) ? `remove ${key()}` : `put ${key()} ${size()} ${tag}?`;
  const steps = Array.from({ length: chance(0.1) ? 25 : below(4) }, () => isWrite && chance(0.6) ? writing() : reading());
  if (isSlow || chance(0.002)) steps.splice(below(steps.length + 1), 0, `${pick(['sleep', 'spin'])} - ${pick([3, 12, 25, 80])}`);
  if (process.env.INTERRUPTS && chance(0.05)) steps.push(`interrupt - ${below(50)}`);
  if (isWrite && chance(0.04)) steps.push(`${pick(['reject', 'throw'])} ${tag}`);
  const echo = { [tag]: [pick(['é', '😀', '"\\\n', '}', '\ud800', '']), tag.repeat(chance(0.06) ? pick([700, 1400, 2800, 12000]) + below(99) : below(30))] };
  return { name, tag, isWrite, method: isSlow ? 'slowly' : isWrite ? 'write' : 'look', args: { tag, steps, echo }, answers: [],
    key: isWrite && !chance(0.05) ? pick([newKey(), newKey(), newKey().toUpperCase(), `key-${tag}`]) : undefined };
}
const textOf = value => JSON.stringify(value, null, chance(0.2) ? 1 : undefined);

/** Gives the next call: a new one, or the repeat of an earlier one. */
const unsettled = [];
function nextCall() {
  const repeat = unsettled.shift() ?? (chance(0.08) && calls[calls.length - 1 - below(pick([10, 300, calls.length]))]);
  return repeat?.key ? repeat : begin(newCall(anyName()));
}
function begin(call) { call.sent = now(); calls.push(call); return call; }
function answered(call, via, sent, value, error) {
  call.answers.push({ via, sent, got: now(), value, error });
  count(`${via} ${value ? 'ok' : error?.code ?? 'none'}`);
  if (!value && (!error || error.retryable) && call.key) setTimeout(() => unsettled.push(call), 300);
}
function answeredByText(call, via, sent, status, text) {
  let body;
  try { body = JSON.parse(text); } catch { return breach(`${via}: ${call.tag} got ${status} ${text.slice(0, 200)}`); }
  answered(call, via, sent, ...status === 200 ? [body] : [undefined, body]);
}

async function sendInPieces(tcp, bytes) {
  for (let at = 0; at < bytes.length;) {
    const piece = bytes.subarray(at, at += chance(0.7) ? bytes.length : 1 + below(chance(0.5) ? 30 : bytes.length));
    tcp.write(piece);
    if (at < bytes.length) await sleep(below(3));
  }
}
function dial(node) {
  const tcp = net.connect({ port: node.http, host: '127.0.0.1', noDelay: true }).on('error', () => {}).setTimeout(15000, () => tcp.destroy());
  return [tcp, new Promise(resolve => tcp.on('close', resolve))];
}

function requestOf(call) {
  const start = `${pathOf(call.name)}/${call.method} HTTP/1.1\r\n${pick(['Host', 'hOsT'])}: 127.0.0.1\r\n${chance(0.05) ? `X-Pad: ${'x'.repeat(below(5000))}\r\n` : ''}`;
  if (call.method === 'glance') return Buffer.from(`GET ${start}${chance(0.1) ? 'Tenure-Read: quorum\r\n' : ''}\r\n`);
  const body = Buffer.from(textOf(call.args)), head = `POST ${start}${call.key ? `${pick(['Idempotency-Key', 'IDEMPOTENCY-KEY'])}:${pick([` ${call.key}`, `\t"${call.key}" `])}\r\n` : ''}`;
  const exact = call.body ??= body, cut = 1 + below(exact.length - 1), chunk = part => [`${part.length.toString(16)}\r\n`, part, '\r\n'];
  return Buffer.concat((chance(0.1) ? [`${head}Transfer-Encoding: chunked\r\n\r\n`, ...chunk(exact.subarray(0, cut)), ...chunk(exact.subarray(cut)), '0\r\n\r\n']
    : [`${head}${chance(0.03) ? 'Expect: 100-continue\r\n' : ''}Content-Length: ${exact.length}\r\n\r\n`, exact]).map(part => Buffer.from(part)));
}

async function overHttp(node) {
  const [tcp, closed] = dial(node), owed = [];
  let input = Buffer.alloc(0), drained;
  tcp.on('data', data => {
    for (input = Buffer.concat([input, data]); ;) {
      const end = input.indexOf('\r\n\r\n') + 4, head = input.toString('latin1', 0, end), status = +/^HTTP\/1.1 (\d+)/.exec(head)?.[1], length = +(/content-length: (\d+)/i.exec(head)?.[1] ?? 0);
      if (end < 4 || input.length < end + length) return;
      if (!status || !owed.length) { breach(`HTTP/1.1 got ${head.slice(0, 100)}`); return tcp.destroy(); }
      if (status !== 100) { const [call, sent] = owed.shift(); answeredByText(call, 'http', sent, status, input.toString('utf8', end, end + length)); }
      input = input.subarray(end + length);
      if (!owed.length) drained?.();
    }
  });
  while (running && !tcp.destroyed && !chance(0.01)) {
    const batch = Array.from({ length: chance(0.15) ? 2 + below(5) : 1 }, nextCall), done = new Promise(resolve => drained = resolve);
    owed.push(...batch.map(call => [call, now()]));
    await sendInPieces(tcp, Buffer.concat(batch.map(requestOf)));
    if (chance(0.005)) break;
    if (chance(0.01)) tcp.end();
    await Promise.race([done, closed]);
    await sleep(below(60));
  }
  tcp.destroy();
  owed.forEach(([call, sent]) => answered(call, 'http', sent));
}

async function overHttp2(node) {
  const session = http2.connect(`http://127.0.0.1:${node.http}`, { settings: { initialWindowSize: pick([65535, 900]) } }).on('error', () => {});
  await together(5, async () => {
    while (running && !session.closed && !session.destroyed && !chance(0.01)) {
      const call = nextCall(), sent = now(), isGet = call.method === 'glance', parts = [];
      const stream = session.request({ ':method': isGet ? 'GET' : 'POST', ':path': `${pathOf(call.name)}/${call.method}`, ...call.key && { 'idempotency-key': call.key } });
      let status, length;
      const timer = setTimeout(() => stream.close(http2.constants.NGHTTP2_CANCEL), chance(0.02) ? below(20) : 15000);
      await new Promise(resolve => stream.on('response', head => [status, length] = [head[':status'], +head['content-length']]).on('data', data => parts.push(data)).on('error', () => {})
        .on('close', resolve).end(isGet ? undefined : call.body ??= Buffer.from(textOf(call.args))));
      clearTimeout(timer);
      const body = Buffer.concat(parts);
      if (status && body.length >= length) answeredByText(call, 'http2', sent, status, body.toString()); else answered(call, 'http2', sent);
      await sleep(below(60));
    }
  });
  session.destroy();
}

function frame(first, payload) {
  const mask = Buffer.from([below(256), below(256), below(256), below(256)]), n = payload.length, long = Buffer.alloc(8);
  long.writeUInt32BE(n, 4);
  return Buffer.concat([Buffer.from([first, 0x80 | (n < 126 ? n : n < 65536 ? 126 : 127)]), long.subarray(n < 126 ? 8 : n < 65536 ? 6 : 0), mask, payload.map((byte, i) => byte ^ mask[i & 3])]);
}
const FLUSH = { finishFlush: zlib.constants.Z_SYNC_FLUSH };
function framesOf(text, deflates) {
  const packs = deflates && chance(0.4), payload = packs ? zlib.deflateRawSync(text, FLUSH).subarray(0, -4) : Buffer.from(text), kind = packs ? 0x41 : 1, cut = below(payload.length + 1);
  return chance(0.85) ? frame(0x80 | kind, payload) : Buffer.concat([frame(kind, payload.subarray(0, cut)), ...chance(0.5) ? [frame(0x89, Buffer.from('p'))] : [], frame(0x80, payload.subarray(cut))]);
}

async function overSocket(node) {
  const [tcp, closed] = dial(node), name = anyName(), deflates = chance(0.4), owed = new Map(), order = [];
  let input = Buffer.alloc(0), isOpen, last, wake, id = pick([0, 999999999990]);
  const next = () => Promise.race([new Promise(resolve => wake = resolve), closed]);
  tcp.on('data', data => {
    input = Buffer.concat([input, data]);
    if (!isOpen) {
      if (!input.includes('\r\n\r\n')) return;
      if (!input.toString('latin1').startsWith('HTTP/1.1 101')) return tcp.destroy();
      [isOpen, input] = [true, input.subarray(input.indexOf('\r\n\r\n') + 4)];
    }
    while (input.length >= 2) {
      const start = { 126: 4, 127: 10 }[input[1]] ?? 2, first = input[0];
      if (input.length < start) return;
      const end = start + (start === 2 ? input[1] : start === 4 ? input.readUInt16BE(2) : input.readUInt32BE(6)), payload = input.subarray(start, end);
      if (input.length < end) return;
      input = input.subarray(end);
      if (first === 0x88) return tcp.destroy();
      if (first === 0x89 || first === 0x8a) continue;
      let message;
      try { message = JSON.parse(first & 0x40 ? zlib.inflateRawSync(payload, FLUSH) : payload); } catch { breach(`a frame ${first}: ${payload.subarray(0, 100)}`); return tcp.destroy(); }
      if (message.t === 'hello' || message.t === 'reset') last = message.seq;
      else if (message.t === 'event') {
        if (message.seq !== ++last || message.data.name !== name) breach(`${name}: event ${JSON.stringify(message)} in place of ${last}`);
        events.push([name, last = message.seq, message.data.tag]);
      } else if (message.t === 'result' || message.t === 'error') {
        if (!owed.has(message.id)) breach(`an answer that nobody asked for: ${JSON.stringify(message)}`);
        else answered(owed.get(message.id)[0], 'socket', owed.get(message.id)[1], message.value, message.error);
        owed.delete(message.id);
      }
      if (!owed.size) wake?.();
    }
  });
  tcp.write(`GET ${pathOf(name)} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n`
    + `${deflates ? 'Sec-WebSocket-Extensions: permessage-deflate\r\n' : ''}\r\n`);
  await next();
  while (running && !tcp.destroyed && !chance(0.005)) {
    const batch = Array.from({ length: chance(0.25) ? 2 + below(14) : 1 }, () => begin(newCall(name))), done = next();
    order.push(...batch);
    await sendInPieces(tcp, Buffer.concat(batch.map(call => {
      const own = chance(0.2) ? `é"${++id}` : ++id, key = call.key ? `,"key":"${call.key}"` : '', args = `"args":${call.body ??= Buffer.from(textOf(call.args))}`;
      owed.set(own, [call, now()]);
      return framesOf(chance(0.8) ? `{"t":"call","id":${JSON.stringify(own)},"method":"${call.method}",${args}${key}}`
        : ` {${args}${key}, "method":"${call.method}","id":${JSON.stringify(own)},"t":"call"}\n`, deflates);
    })));
    if (owed.size) await done;
    await sleep(below(150));
  }
  tcp.destroy();
  owed.forEach(([call, sent]) => answered(call, 'socket', sent));
  order.forEach(call => call.socket = order);
}

const hash = text => { let h = 0; for (let i = 0; i < text.length; i++) h = Math.imul(h, 31) + text.charCodeAt(i) | 0; return h; };
const brief = text => text === undefined ? 'none' : `${text.length}:${hash(text)}`;
function replay(rows, steps = []) {
  return steps.flatMap(step => {
    const [kind, key, number, text] = step.split(' '), list = keys => brief(keys.map(k => k + rows.get(k)).join('')), keys = () => [...rows.keys()].sort();
    if (kind === 'put') rows.set(key, brief(text.repeat(number)));
    if (kind === 'fill') for (let i = 0; i < number; i++) rows.set(key + i * 7 % 500, brief(text));
    if (kind === 'remove') rows.delete(key);
    if (kind === 'clear') rows.clear();
    return kind === 'get' ? rows.get(key) ?? 'none' : kind === 'size' ? `${rows.size}` : kind === 'up' ? list(keys().filter(k => k >= key).slice(0, number))
      : kind === 'down' ? list(keys().filter(k => k < key).slice(-number)) : [];
  });
}

function judge(name, history) {
  const mine = calls.filter(call => call.name === name), byTag = new Map(mine.map(call => [call.tag, call])), versions = new Map(history.map((tag, i) => [tag, i + 1]));
  const good = mine.flatMap(call => call.answers.filter(answer => answer.value).map(answer => ({ call, ...answer }))), rows = new Map(), byVersion = [];
  if (versions.size !== history.length) breach(`${name}: a write was applied twice`);
  for (const answer of good) {
    const { call, value } = answer;
    if (value.name !== name || value.tag !== (call.tag ?? '') || !same(value.echo, call.args.echo ?? 0)) breach(`${name}: ${call.tag} got another's answer by ${answer.via}: ${JSON.stringify(value)}`);
    else if (call.isWrite ? versions.get(call.tag) !== value.version : value.version > history.length) breach(`${name}: ${call.tag} saw version ${value.version}, and is saved as ${versions.get(call.tag)}`);
    else (byVersion[value.version] ??= []).push(answer);
  }
  for (let version = 0; version <= history.length; version++) {
    const write = version && byTag.get(history[version - 1]), seen = write && replay(rows, write.args.steps);
    if (version && !write?.isWrite) return breach(`${name}: nobody sent it ${history[version - 1]}`);
    for (const { call, value, got } of byVersion[version] ?? []) {
      if (!same(value.seen, call.isWrite ? seen : replay(rows, call.args.steps))) breach(`${name}: ${call.tag} saw ${value.seen} at version ${version}, by ${call.args.steps}`);
      if (write && write.sent > got) breach(`${name}: ${call.tag} saw a write that was sent later`);
    }
  }
  const ends = good.toSorted((a, b) => a.got - b.got);
  let at = 0, known = 0;
  for (const { call, value } of good.toSorted((a, b) => a.call.sent - b.call.sent)) {
    while (ends[at].got < call.sent) known = Math.max(known, ends[at++].value.version);
    if (value.version < known + (call.isWrite ? 1 : 0)) breach(`${name}: ${call.method} ${call.tag} saw version ${value.version} after ${known} was known`);
  }
  for (const call of mine) {
    const errors = call.answers.map(answer => answer.error), fails = /^(reject|throw)/.test(call.args.steps?.at(-1)), odd = errors.find(error => error?.retryable === false && !fails);
    if (versions.has(call.tag) && (fails || errors.every(error => error?.applied === 'no') || odd?.code === 'object_failed')) breach(`${name}: ${call.tag} is saved, and got ${JSON.stringify(errors)}`);
    else if (odd && !(odd.code === 'object_failed' && (process.env.INTERRUPTS || /longer than|too long/.test(odd.detail)))) breach(`${name}: ${call.tag} got ${JSON.stringify(odd)}`);
    if (errors.some(error => error?.code === 'rejected' && error.detail !== call.tag)) breach(`${name}: ${call.tag} got another's rejection`);
  }
  for (const order of new Set(mine.map(call => call.socket).filter(Boolean))) {
    // A repeat over HTTP is in no order with the socket's calls.
    const own = order.filter(call => call.answers.length === 1), places = own.map(call => call.isWrite ? versions.get(call.tag) : call.answers[0].value?.version + 0.5).filter(Boolean);
    if (places.some((place, i) => place < Math.floor(places[i - 1]) + (place % 1 ? 0 : 1))) breach(`${name}: a socket's calls ran out of order: ${places.filter((p, i) => p < places[i - 1] || p > places[i + 1])}`);
  }
  for (const [, seq, tag] of events.filter(event => event[0] === name)) if (history[seq - 1] !== tag) breach(`${name}: event ${seq} was ${tag}, and ${history[seq - 1]} is saved`);
}

/** Turns that outlast their limit begin on the thread that also serves the sockets. */
async function getStuck(nodes) {
  for (let i = 0; running; i++) {
    const object = `slate/stuck-${i}`, answer = await write(pick(nodes), `${object}/slowly`, { tag: 'stuck', steps: [`${pick(['sleep', 'sleep', 'spin'])} - 60000`], echo: 0 });
    count(`stuck ${answer.body?.code}`);
    if (answer.status === 200 || (await read(pick(nodes), `${object}/history`)).body?.length) breach(`${object} was saved, and got ${show(answer)}`);
  }
}

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jar('Slate.java')], relayed: faults.includes('cut'), flags }), { nodes } = cluster;
  say('started');
  const clients = [[overHttp, 12], [overHttp2, 2], [overSocket, 10]].map(([client, many]) => together(many, async () => { while (running) await client(pick(nodes)).then(() => sleep(200)); }));
  clients.push(getStuck(nodes));
  for (let i = 0, end = now() + seconds * 1000, kinds = faults.split(','); await sleep(6000), now() < end; i++) {
    const kind = kinds[i % kinds.length], node = pick(nodes);
    say(`${kind} ${node.id}, after ${calls.length} calls`);
    if (kind === 'kill' || kind === 'term') { await node.kill(kind === 'kill' ? 'SIGKILL' : 'SIGTERM'); await node.start().ready(); }
    if (kind === 'freeze') { node.child.kill('SIGSTOP'); await sleep(pick([1200, 3000, 8000])); node.child.kill('SIGCONT'); }
    if (kind === 'cut') { cluster.cut(node, nodes.filter(other => other !== node)); await sleep(5000); cluster.heal(); }
    for (const each of nodes) if (!each.alive) defect(`${each.id} ended: ${each.lastWords}`);
  }
  running = false;
  await Promise.all(clients);
  await sleep(10000); // by then no call can still start
  for (const name of names) judge(name, await must(read(nodes[0], `slate/${encodeURIComponent(name)}/history`)));
  say(JSON.stringify(counts));
  for (const node of nodes) {
    const log = fs.readFileSync(`${node.data}.log`, 'utf8');
    if (process.env.LOGS) fs.writeFileSync(`${process.env.LOGS}/${node.id}.log`, log);
    if (!node.alive) breach(`${node.id} ended: ${node.lastWords}`);
  }
  if (breaches.length) defect(`${breaches.length} breaches, such as: ${breaches[0].slice(0, 300)}`);
  return `${calls.length} calls and ${events.length} events fit the saved histories`;
}, +seconds + 240);
