// Happens: the holder of a token that may only read one room sends forged "auth" frames on many sockets. They wait for their check, each with up to 4 MiB that nothing counts, and the node halts.
// Should: the edge refuses or closes what it has no memory for, and lives on. (--control: the large frames are pings, which wait for nothing.)
const { generateKeyPairSync, sign } = require('crypto'), fs = require('fs'), path = require('path');
const { check, defect, control, tmp, sleep, together, until, say, request, newKey, show, Cluster, THREE_NODES } = require('./lib');
const { bearer, socket, binaryFrame } = require('./lib/secured');

const SMALL_SOCKETS = 6000, LARGE_SOCKETS = 600;
const newKeys = () => generateKeyPairSync('ec', { namedCurve: 'P-256' });

function token({ privateKey }, sub, scope) {
  const body = [{ alg: 'ES256' }, { sub, scope, exp: Math.floor(Date.now() / 1000) + 3600 }].map(part => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.');
  return `${body}.${sign('sha256', Buffer.from(body), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url')}`;
}

/** For a message of at least 126 bytes. */
function textFrame(message) {
  const payload = Buffer.from(JSON.stringify(message));
  return payload.length > 0xffff ? binaryFrame(payload).fill(0x81, 0, 1) : Buffer.concat([Buffer.from([0x81, 0xfe, payload.length >> 8, payload.length & 255, 0, 0, 0, 0]), payload]);
}

check(async () => {
  const keys = newKeys(), keyFile = path.join(tmp, 'jwt.pem');
  fs.writeFileSync(keyFile, keys.publicKey.export({ type: 'spki', format: 'pem' }));
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--jwt-keys', keyFile] });
  const reader = token(keys, 'guest', 'read:chat/lobby'), forged = token(newKeys(), 'guest', 'read:chat/lobby'), writer = bearer(token(keys, 'owner', 'write:*/*'));
  async function add() {
    const headers = { ...writer, 'Idempotency-Key': newKey() };
    let answer;
    await until(20, async () => (answer = await request(b, 'POST', '/v1/objects/counter/x/add', { headers, body: '{"by":1}' })).status === 200);
    return answer;
  }
  if ((await add()).body !== 1) throw new Error('the first write failed');

  const sockets = [];
  while (sockets.length < SMALL_SOCKETS + LARGE_SOCKETS) sockets.push(...await together(100, () => socket(b, '/v1/objects/chat/lobby', reader)));
  say(`${sockets.filter(tcp => tcp.upgraded).length} sockets are open`);

  // The small frames make the queue of checks a few seconds long.
  const small = textFrame({ t: 'auth', id: 1, token: forged });
  for (const tcp of sockets.slice(LARGE_SOCKETS)) tcp.on('data', () => tcp.write(small)).write(small);
  await sleep(1000);
  const large = textFrame({ t: control ? 'ping' : 'auth', id: 1, token: `\u20ac${'x'.repeat(4000000)}` });
  let sent = 0;
  for (; sent < LARGE_SOCKETS && b.alive; await sleep(30)) sockets[sent++].write(large);
  await until(10, () => !b.alive);
  if (!b.alive) defect(`node b ended after one reader had sent at most ${sent} large frames: ${b.lastWords}`);

  for (const tcp of sockets) tcp.destroy();
  const answer = await add();
  if (answer.body !== 2) defect(`after the reader had left, a write at its edge got ${show(answer)}`);
  return `the edge was sent ${sent} large frames, and still serves`;
});
