// Happens: whoever has an edge's or a host's key fills a node's memory with frames that are unfinished, unread or very large.
// Should: the node drops them or closes their connections, and an honest client's writes go on.
const { check, defect, sleep, say, must, show, THREE_NODES } = require('./lib');
const { secured, certificate, call, link, varint } = require('./lib/secured');

const KEEP_ALIVE = 2, QUESTION = 20, BATCH = 24, CALL = 30, EDGE = 1, HOST = 2, FIRST_GROUP = 1024, MIB = 1 << 20, ATTACK_MILLIS = 10000;

const field = (number, bytes) => Buffer.concat([varint(number * 8 + 2), varint(bytes.length), bytes]);
const number = (tag, value) => Buffer.concat([varint(tag * 8), varint(value)]);

function frame(kind, to, ...parts) {
  const head = Buffer.alloc(13), body = Buffer.concat(parts);
  head.writeUInt32BE(body.length);
  head.writeUInt8(kind, 4);
  head.writeUInt32BE(to, 5);
  head.writeUInt32BE(HOST, 9);
  return Buffer.concat([head, body]);
}

check(async () => {
  const cluster = await secured(THREE_NODES, { links: true });
  await must(call(cluster.a, 'counter/x/add', { by: 1 }));
  const shard = await cluster.shardOf('counter/x'), folders = { [EDGE]: await certificate('a-1', 'edge'), [HOST]: await certificate('a-2', 'host') };
  const callOf = (...more) => frame(CALL, HOST, field(2, Buffer.from('counter/y')), number(3, shard), field(4, Buffer.from('add')), field(5, Buffer.from('{"by":1}')), number(10, 1), ...more);
  const a = cluster[(await must(cluster.admin('GET', 'shards'))).find(group => group.id === shard).leader];
  let end, peers;

  /** Sends the bytes again and again, and reads nothing. */
  async function flood(role, bytes, { once } = {}) {
    while (Date.now() < end && a.alive) {
      const peer = await Promise.race([link(a, folders[role], { 1: `a-${role}`, 2: 'a', 3: '127.0.0.1:9', 4: role }).catch(() => {}), sleep(6000)]);
      if (!peer) continue;
      peers.push(peer);
      peer.secure.pause();
      const write = () => Promise.race([new Promise(resolve => peer.secure.write(bytes, error => resolve(!error))), sleep(end - Date.now())]);
      while (await write() && !once && Date.now() < end);
      if (once) return;
    }
  }

  const attacks = {
    'unfinished frames': () => {
      const bytes = frame(CALL, HOST, Buffer.alloc(60 * MIB)).subarray(0, 59 * MIB);
      return Promise.all(Array.from({ length: 32 }, () => flood(EDGE, bytes, { once: true })));
    },
    'signs of life whose answers are not read': () => flood(EDGE, frame(KEEP_ALIVE, 0, field(99, Buffer.alloc(MIB)))),
    'small signs of life whose answers are not read': () => flood(EDGE, Buffer.concat(Array(5000).fill(frame(KEEP_ALIVE, 0)))),
    'questions about very long names': () => flood(EDGE, frame(QUESTION, FIRST_GROUP + shard, field(2, Buffer.alloc(30 * MIB, 'x')), field(35, Buffer.alloc(0)))),
    'calls with a very large field': () => flood(EDGE, callOf(field(99, Buffer.alloc(4 * MIB)))),
    'calls with very many fields': () => flood(HOST, callOf(field(210, Buffer.concat([field(1, Buffer.from('a/b')), Buffer.alloc(600000, field(3, Buffer.from('x')))])))),
    'batches with very many fields': () => flood(HOST, frame(BATCH, FIRST_GROUP + shard, Buffer.alloc(4000000, field(3, Buffer.alloc(0))))),
  };

  const failures = [];
  for (const [name, attack] of Object.entries(attacks)) {
    end = Date.now() + ATTACK_MILLIS;
    peers = [];
    attack();
    let answer, writes = 0, slowest = 0;
    do {
      const began = Date.now();
      answer = await call(a, 'counter/x/add', { by: 1 }, 10);
      writes++;
      slowest = Math.max(slowest, Date.now() - began);
      await sleep(100);
    } while (Date.now() < end + 1000 && answer.status === 200);
    peers.forEach(peer => peer.close());
    const exhausted = /OutOf\w*MemoryError/.test(require('fs').readFileSync(`${a.data}.log`, 'utf8'));
    say(`${name}: ${writes} writes, the slowest in ${slowest} ms, the last with ${show(answer)}${exhausted ? '; out of memory' : ''}`);
    if (answer.status !== 200 || !a.alive || exhausted) {
      failures.push(`${name} (${a.alive ? 'still running' : 'ended'}: ${a.lastWords})`);
      await a.kill();
      require('fs').truncateSync(`${a.data}.log`);
      await a.restart().ready();
    }
  }
  if (failures.length) defect(`the node ran out of memory or stopped serving under ${failures.join(', ')}`);
  return 'the node outlived every flood, and served meanwhile';
});
