// Sockets come and go and get numbered messages, while their hooks throw or time out, and hosts are killed and frozen.
const net = require('net');
const { check, defect, say, sleep, until, must, read, write, request, Cluster, flags, apps } = require('./lib');

/** `frames` gathers the text frames. */
function open(node, room) {
  const socket = { tcp: net.connect(node.http, '127.0.0.1').on('error', () => {}), frames: [], get id() { return this.frames[0]?.id; } };
  let rest = Buffer.alloc(0), isUpgraded = false;
  socket.tcp.write(`GET /v1/objects/${room}?presence HTTP/1.1\r\nHost: 127.0.0.1:${node.http}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n`);
  socket.tcp.on('data', data => {
    rest = Buffer.concat([rest, data]);
    if (!isUpgraded) [isUpgraded, rest] = [true, rest.subarray(rest.indexOf('\r\n\r\n') + 4)];
    while (rest.length >= 2 && (rest[1] < 126 || rest.length >= 4)) {
      const [start, length] = rest[1] < 126 ? [2, rest[1]] : [4, rest.readUInt16BE(2)], kind = rest[0] & 15;
      if (rest.length < start + length) return;
      if (kind === 1) socket.frames.push(JSON.parse(rest.subarray(start, start + length)));
      if (kind === 8) socket.tcp.destroy();
      if (kind === 9) socket.tcp.write(Buffer.from([0x8a, 0x80, 0, 0, 0, 0]));
      rest = rest.subarray(start + length);
    }
  });
  return socket;
}

function gapIn({ frames }) {
  let last, isTold = false;
  for (const { t, data } of frames) {
    if (t === 'missed') isTold = true;
    if (t !== 'message') continue;
    if (data <= last || data > last + 1 && !isTold) return `got ${data} after ${last}`;
    [last, isTold] = [data, false];
  }
}

check(async () => {
  const back = 'host,store,coordinator', cluster = await Cluster.start({ a: back, b: back, c: back, a1: 'edge' }, { flags, apps: await apps('.', ['Rooms.java', 'rooms.ts']) }), edge = cluster.a1;
  const rooms = ['room', 'hall'].flatMap(type => ['part', 'apart', 'callee'].flatMap(way => ['calm', 'throws', 'slow'].map(mood => ({ name: `${type}-${way}-${mood}`, type, sockets: [] }))));
  let hasFaults = true;
  const load = Promise.all(rooms.map(async room => {
    room.path = `${room.type}/${room.name}`;
    while (hasFaults) {
      const present = room.sockets.filter(({ tcp }) => !tcp.destroyed);
      if (Math.random() < 0.15) for (let i = 0; i < 2; i++) present.length > 4 ? present[2 + i].tcp.destroy() : room.sockets.push(open(edge, room.path));
      await write(edge, `${room.path}/whisper`);
      await sleep(500);
    }
  }));
  for (let i = 0; i < 6; i++) {
    await sleep(i ? 10000 : 20000);
    const node = cluster.nodes[i % 3];
    say(`${node.id} is ${i % 2 ? 'frozen' : 'killed'}`);
    if (i % 2) { node.child.kill('SIGSTOP'); await sleep(9000); node.child.kill('SIGCONT'); } else { await node.kill(); node.start(); }
    await node.ready();
  }
  hasFaults = false;
  await load;
  const wrong = [], counts = { sockets: 0, changes: 0, messages: 0, missed: 0, letters: 0 };
  await Promise.all(rooms.map(async ({ name, path, sockets }) => {
    const letters = `/v1/admin/objects/${path}/dead-letters`, ids = () => sockets.filter(({ tcp }) => !tcp.destroyed).map(({ id }) => id).sort().join();
    let seen, last;
    const isSettled = await until(60, async () => {
      last = await must(write(edge, `${path}/whisper`));
      await sleep(1000);
      return (seen = await must(read(edge, `${path}/look`))).here.join() === ids();
    });
    const { body } = await request(edge, 'GET', letters), book = await must(read(edge, `book/${name}/lines`));
    if (!isSettled && !body.count) wrong.push(`${name} has ${seen.here} in place of ${ids()}, and no letter`);
    if (seen.oddities.length) wrong.push(`${name}: ${seen.oddities}`);
    if (new Set(book).size < book.length) wrong.push(`${name} noted twice: ${book.filter((line, i) => book.indexOf(line) < i)}`);
    if (seen.told.some(line => !book.includes(line))) wrong.push(`${name} lost a call`);
    if (name.includes('-part') && book.length !== seen.told.length) wrong.push(`${name} has ${book.length} notes for ${seen.told.length} changes`);
    for (const socket of sockets) {
      const said = socket.frames.filter(({ t }) => t === 'message' || t === 'missed');
      if (gapIn(socket)) wrong.push(`a socket of ${name} ${gapIn(socket)}`);
      if (!socket.tcp.destroyed && said.at(-1)?.t !== 'missed' && said.at(-1)?.data !== last) wrong.push(`a socket of ${name} lacks the last message`);
      for (const { t } of said) counts[t === 'missed' ? 'missed' : 'messages']++;
    }
    counts.sockets += sockets.length, counts.changes += seen.told.length, counts.letters += body.count;
  }));
  wrong.forEach(say);
  return wrong.length ? defect(wrong[0]) : `all added up: ${JSON.stringify(counts)}`;
}, 600);
