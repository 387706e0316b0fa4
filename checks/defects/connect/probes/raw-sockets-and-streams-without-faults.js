// Raw sockets of small and large messages, callees that send to them, and effects' streams over HTTP/1.1 and HTTP/2, in the same rooms and through sites. There is no fault.
// Every socket must get each sender's messages in order and stay open, and every stream must be whole. DURATION sets the seconds. This needs the package registry.
const http = require('http'), http2 = require('http2'), { once } = require('events');
const { check, defect, say, sleep, together, Cluster, THREE_NODES, SMALL, write, must, newKey, build, npm } = require('../lib');

const below = n => Math.floor(Math.random() * n), oneOf = list => list[below(list.length)];

check(async () => {
  const { a, b, s, t } = await Cluster.start({ ...THREE_NODES, s: 'edge', t: 'edge' }, { apps: [await build('talk.ts')], ...SMALL, heap: '1g' }), edges = [a, b, s, t];
  const end = Date.now() + 1000 * (process.env.DURATION ?? 60), counts = { messages: 0, streams: 0 }, troubles = {};
  const trouble = what => troubles[what] = (troubles[what] ?? 0) + 1;
  let serial = 0;

  async function talker(type, node) {
    const socket = new (npm('ws'))(`ws://127.0.0.1:${node.http}/v1/raw/${type}/x`), id = ++serial, last = new Map();
    let sent = 0, heard = 0, broadcast = 0;
    socket.on('error', () => {}).on('close', (code, reason) => Date.now() < end && trouble(`${type} ${code} ${reason}`)).on('message', data => {
      const [kind, sender, number] = data.toString('latin1', 0, 40).split(' ');
      counts.messages++; heard += sender === `${id}`;
      if (kind !== 'e' && last.has(sender) && +number !== last.get(sender) + 1) defect(`a socket got message ${number} of ${sender} after ${last.get(sender)}`);
      if (kind !== 'e') last.set(sender, +number);
    });
    await once(socket, 'open');
    for (; Date.now() < end && socket.readyState === 1; await sleep(below(20))) if (sent - heard < 4) {
      const kind = below(50) ? oneOf(['w', 'e', 'n']) : 'c';
      sent++; socket.send(`${kind} ${id} ${kind === 'e' ? 0 : ++broadcast} `.padEnd(below(60) ? 50 : oneOf([20_000, 70_000, 400_000]), 'x'));
    }
    socket.close();
    if (Date.now() < end) await talker(type, node);
  }

  async function reader(type) {
    const connections = edges.map(node => http2.connect(`http://127.0.0.1:${node.http}`));
    while (Date.now() < end) {
      const input = { id: ++serial, pieces: below(40), size: oneOf([10, 1000, 100_000]) }, path = `/v1/http/${type}/x/`, headers = { 'idempotency-key': newKey() };
      const outgoing = below(2) ? oneOf(connections).request({ ':method': 'POST', ':path': path, ...headers }) : http.request({ host: '127.0.0.1', port: oneOf(edges).http, method: 'POST', path, headers });
      try {
        const [head] = await once(outgoing.end(JSON.stringify(input)), 'response'), parts = [];
        for await (const part of head.statusCode ? head : outgoing) parts.push(part);
        const text = `${Buffer.concat(parts)}`, whole = Array.from({ length: input.pieces }, (_, i) => `${`${input.id}:${i}:`.padEnd(input.size, 'é')}\n`).join('');
        if ((head.statusCode ?? head[':status']) !== 200) trouble(text.slice(0, 200));
        else if (text !== whole) defect(`a stream of ${whole.length} characters came as ${text.length}`);
        counts.streams++;
      } catch (error) { trouble(`a stream: ${error.message}`); }
    }
    connections.forEach(connection => connection.close());
  }

  async function announcer(type) {
    for (let n = 1; Date.now() < end; await sleep(300)) await must(write(oneOf(edges), `tally/of-${type}/announce`, { type, name: 'x', text: `a callee ${n++} ` }));
  }

  await Promise.all(['talk', 'kept-talk'].flatMap(type => [together(8, i => talker(type, edges[i % 4])), together(2, () => reader(type)), announcer(type)]));
  say(JSON.stringify({ ...counts, troubles }));
  if (Object.keys(troubles).length) defect(`without a fault: ${JSON.stringify(troubles)}`);
  return `${counts.messages} messages and ${counts.streams} streams arrived`;
}, 600);
