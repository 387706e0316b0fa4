// Happens: a stranger keeps requests with a forged token open over HTTP/2. They fill the edge's memory for connections while they wait for their check, and are never shed, so a known client's larger writes and reads are all refused.
// Should: a known client of another address is served within 10 s. (--control: the stranger sends no token, so nothing waits.)
const { generateKeyPairSync, sign } = require('crypto'), { fork } = require('child_process'), fs = require('fs'), http2 = require('http2'), net = require('net'), path = require('path');

const CONNECTIONS = 150, STREAMS = 200, SECONDS = 40, VALUE_BYTES = 100000;

/** Each stream is replaced when it is answered, or refused, after a pause. */
function flood(port, jwt) {
  const headers = { ':method': 'GET', ':path': '/v1/objects/counter/x/get', 'x-padding': 'x'.repeat(3000), ...jwt && { authorization: `Bearer ${jwt}` } };
  const connect = () => {
    const session = http2.connect(`http://127.0.0.1:${port}`, { createConnection: () => net.connect({ port, host: '127.0.0.1', localAddress: '127.0.0.2' }) });
    const ask = () => session.destroyed || session.closed || session.request(headers).on('error', () => {}).on('close', () => setTimeout(ask, 500 + 4000 * Math.random())).resume().end();
    session.on('error', () => {}).on('close', () => setTimeout(connect, 500)).on('remoteSettings', () => { for (let i = 0; i < STREAMS; i++) setTimeout(ask, 5000 * Math.random()); });
  };
  for (let i = 0; i < CONNECTIONS; i++) connect();
}

if (process.send) return flood(process.argv[2], process.argv[3]);
const { check, defect, control, children, tmp, sleep, until, say, request, newKey, show, Cluster, THREE_NODES } = require('./lib');
const newKeys = () => generateKeyPairSync('ec', { namedCurve: 'P-256' });

function token({ privateKey }) {
  const claims = { sub: 'owner', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 3600 };
  const body = [{ alg: 'ES256' }, claims].map(part => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.');
  return `${body}.${sign('sha256', Buffer.from(body), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url')}`;
}

check(async () => {
  const keys = newKeys(), keyFile = path.join(tmp, 'jwt.pem'), Authorization = `Bearer ${token(keys)}`;
  fs.writeFileSync(keyFile, keys.publicKey.export({ type: 'spki', format: 'pem' }));
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--jwt-keys', keyFile] });
  const post = (call, args, key) => request(b, 'POST', `/v1/objects/${call}`, { headers: { Authorization, 'Idempotency-Key': key }, body: JSON.stringify(args) });
  const calls = {
    'a small write': key => post('counter/x/add', { by: 1 }, key),
    'a write of 100 kB': key => post('register/x/set', { value: 'x'.repeat(VALUE_BYTES) }, key),
    'a read of 100 kB': () => request(b, 'GET', '/v1/objects/register/x/get', { headers: { Authorization } }),
  };
  for (const call of Object.values(calls)) await until(20, async () => (await call(newKey())).status === 200, 'a first call');

  children.push(fork(__filename, [b.http, control ? '' : token(newKeys())]));
  const end = Date.now() + SECONDS * 1000, late = [];
  await Promise.all(Object.entries(calls).map(async ([what, call]) => {
    let longest = 0, refusals = 0, refusal;
    for (; Date.now() < end; await sleep(200)) {
      const began = Date.now(), key = newKey();
      for (let answer; Date.now() < end && (answer = await call(key)).status !== 200; await sleep(1000)) { refusals++; refusal = answer; }
      longest = Math.max(longest, Date.now() - began);
    }
    say(`${what}: longest wait ${longest} ms, ${refusals} refusals${refusal ? `, such as ${show(refusal)}` : ''}`);
    if (longest > 10000) late.push(`${what} waited ${Math.round(longest / 1000)} s`);
  }));
  if (!b.alive) defect(`node b ended: ${b.lastWords}`);
  if (late.length) defect(`while a stranger sent forged tokens, ${late.join(', and ')}`);
  return 'the known client was served throughout';
});
