// Happens: nothing so far. Sockets and HTTP/2 send bursts of calls to objects in Java and TypeScript, through an overload, a transfer, moves, a freeze, a long outage and a restart. This needs the package registry.
// Should: each object's answers form one chain, a socket's calls apply in order, "applied: no" is true, and every socket is served again within 10 s of a fault's end. With --site the callers are at a site, whose gateways fail too.
const path = require('path');
const { check, defect, say, sleep, together, until, Cluster, THREE_NODES, jar, connect, connectHttp2, request, write, must, newKey, show } = require('./lib');
const { build, run } = require('../typescript/lib');

const types = name => path.resolve(__dirname, 'types', name);
const OBJECTS = ['chain', 'braid'].flatMap(type => Array.from({ length: 6 }, (_, i) => `${type}/${type}${i}`));
const calls = new Map();
const atSite = process.argv.includes('--site'), RTT = 'a-b=30,a-c=30,b-c=30,a-s=5,b-s=35,c-s=35';
let millis = 0;

function newCall(object, socket) {
  const call = { object, socket, id: `c${calls.size}`, key: newKey(), millis, sentAt: Date.now() };
  calls.set(call.id, call);
  return call;
}

async function openSocket(node, object) {
  const { tcp } = await connect(node, object), socket = { object, node, tcp, calls: [], lastServedSentAt: 0 };
  let rest = Buffer.alloc(0);
  const send = (opcode, payload) => tcp.write(Buffer.concat([Buffer.from([0x80 | opcode, 0x80 | payload.length, 0, 0, 0, 0]), payload]));
  tcp.on('data', data => {
    for (rest = Buffer.concat([rest, data]); rest.length >= 2;) {
      const start = rest[1] === 126 ? 4 : 2, end = start + (start === 4 && rest.length >= 4 ? rest.readUInt16BE(2) : rest[1]);
      if (rest.length < end) return;
      const opcode = rest[0] & 15, payload = rest.subarray(start, end);
      rest = rest.subarray(end);
      if (opcode === 9) send(10, payload);
      if (opcode === 8) defect(`a socket on ${object} was closed with ${payload.readUInt16BE()}`);
      const frame = opcode === 1 ? JSON.parse(payload) : {}, call = calls.get(frame.id);
      if (!call) continue;
      if (call.link || call.error) defect(`${call.id} was answered twice`);
      Object.assign(call, { link: frame.value, error: frame.error });
      if (call.link) socket.lastServedSentAt = call.sentAt;
    }
  });
  socket.call = () => {
    const call = newCall(object, socket);
    socket.calls.push(call);
    send(1, Buffer.from(JSON.stringify({ t: 'call', id: call.id, method: 'link', args: { id: call.id, millis }, key: call.key })));
  };
  return socket;
}

function overHttp2({ session }, object) {
  const call = newCall(object);
  let text = '';
  session.request({ ':method': 'POST', ':path': `/v1/objects/${object}/link`, 'content-type': 'application/json', 'idempotency-key': call.key })
    .on('data', data => text += data).on('error', error => call.error = { code: error.code, applied: 'unknown' })
    .on('response', head => call.status = head[':status']).on('close', () => call.error ?? (call[call.status === 200 ? 'link' : 'error'] = JSON.parse(text)))
    .end(JSON.stringify({ id: call.id, millis }));
}

/** Sends every call without a result again. Its place then says whether it had applied. */
async function settle(node) {
  const ends = new Map();
  for (const object of OBJECTS) {
    const call = newCall(object);
    call.link = await must(write(node, `${object}/link`, { id: call.id, millis: 0 }));
    ends.set(object, call.link.place);
  }
  const open = [...calls.values()].filter(call => !call.link);
  say(`${open.length} of ${calls.size} calls had no result`);
  await together(64, async () => {
    for (let call; (call = open.pop());) {
      const answer = await write(node, `${call.object}/link`, { id: call.id, millis: call.millis }, { key: call.key });
      if (answer.status !== 200) defect(`the repeat of ${call.id} got ${show(answer)}`);
      Object.assign(call, { link: answer.body, isLate: answer.body.place > ends.get(call.object) });
      if (call.error.applied === 'no' && !call.isLate) defect(`${call.id} got ${JSON.stringify(call.error)}, and had applied`);
    }
  });
}

function checkChains(sockets) {
  for (const object of OBJECTS) {
    [...calls.values()].filter(call => call.object === object).sort((one, other) => one.link.place - other.link.place).forEach(({ id, link }, i, all) => {
      if (link.id !== id || !object.endsWith(`/${link.object}`) || link.place !== i + 1 || link.previous !== (all[i - 1]?.id ?? '')) defect(`${id} at place ${i + 1} of ${object} got ${JSON.stringify(link)}`);
    });
  }
  for (const socket of sockets) {
    socket.calls.filter(call => !call.isLate).forEach((call, i, all) => i > 0 && call.link.place < all[i - 1].link.place && defect(`${call.id} applied before ${all[i - 1].id} on ${socket.object}`));
  }
}

check(async () => {
  const apps = await Promise.all([jar(types('Chain.java')), build(types('braid.ts'))]);
  const cluster = await Cluster.start(THREE_NODES, { apps, flags: ['--warm-up=false', '--partitions', '1', ...atSite ? ['--rtt', RTT] : []], heap: '512m' }), { a, b, c } = cluster;
  const [front, gateway] = atSite ? [cluster.add('s', 'edge'), cluster.add('a3', 'edge')] : [a];
  if (atSite) await Promise.all([front, gateway].map(node => node.start().ready()));
  for (const object of OBJECTS) {
    const call = newCall(object);
    call.link = await must(write(a, `${object}/link`, { id: call.id, millis: 0 }));
  }
  const sockets = await together(2 * OBJECTS.length, i => openSocket(front, OBJECTS[i % OBJECTS.length])), connection = await connectHttp2(front);
  const load = setInterval(() => {
    for (const socket of sockets) for (let burst = Math.floor(Math.random() * 4); burst > 0; burst--) socket.call();
    OBJECTS.forEach(object => overHttp2(connection, object));
  }, 100);

  const pause = async (nodes, ms) => { nodes.forEach(node => node.child.kill('SIGSTOP')); await sleep(ms); nodes.forEach(node => node.child.kill('SIGCONT')); };
  const faults = {
    start: () => sleep(4000),
    overload: async () => { millis = 40; await sleep(8000); millis = 0; },
    transfer: async () => {
      const from = await cluster.shardOf(OBJECTS[0]);
      await cluster.add('a2', 'store').start().ready();
      const to = await until(30, async () => (await cluster.admin('GET', 'shards')).body?.find?.(group => group.kind === 'shard' && group.home === 'a' && group.leader && group.id !== from)?.id, 'a new shard');
      say((await run('./tenure', ['move-shares', `${from}`, `${to}`, '0-1023', '--url', `http://127.0.0.1:${a.http}`])).output);
      await sleep(5000);
    },
    moves: () => together(OBJECTS.length, i => request(a, 'POST', `/v1/admin/objects/${OBJECTS[i]}/move`, { body: JSON.stringify({ home: 'bc'[i % 2] }), timeout: 30000 })),
    freeze: () => pause([b], 6000),
    ...atSite && { 'one gateway': () => pause([gateway], 4000), 'the other': () => pause([a], 4000), 'a dead gateway': () => gateway.kill() },
    outage: () => pause([b, c], 12000),
    restart: async () => { await c.kill(); await sleep(4000); await c.start().ready(); },
  };
  const slow = [];
  for (const [name, fault] of Object.entries(faults)) {
    await fault();
    const endedAt = Date.now();
    await until(40, () => sockets.every(socket => socket.lastServedSentAt > endedAt));
    say(`${name}: every socket had a new result after ${Date.now() - endedAt} ms; shards ${await together(OBJECTS.length, i => cluster.shardOf(OBJECTS[i]))}`);
    if (Date.now() - endedAt > 10000) slow.push(name);
    await sleep(2000);
  }
  clearInterval(load);
  if (!await until(15, () => [...calls.values()].every(call => call.link || call.error))) defect('a call was never answered');
  const errors = {};
  for (const { error } of calls.values()) if (error) errors[`${error.code}/${error.applied}`] = (errors[`${error.code}/${error.applied}`] ?? 0) + 1;
  say(JSON.stringify(errors));
  if (atSite) say((await request(front, 'GET', '/metrics')).text.match(/^\S*edge_gateways_.*/gm).join(', '));
  await settle(a);
  checkChains(sockets);
  if (slow.length) defect(`sockets waited for over 10 s after: ${slow}`);
  return `${calls.size} calls form one chain for each object`;
});
