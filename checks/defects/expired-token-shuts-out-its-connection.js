// Happens: a client shows a token that has expired, gets 401, and sends a fresh one on the same connection. That connection now shares the forgers' place in the queue of checks, which one reader at another address keeps full, so it gets 429 for as long as that lasts.
// Should: a client with a good token is served within 10 s. (--control: the client does not show the expired token first.)
const { generateKeyPairSync, sign } = require('crypto'), fs = require('fs'), http = require('http'), path = require('path');
const { check, defect, control, tmp, sleep, together, say, Cluster, THREE_NODES } = require('./lib');
const { bearer, socket } = require('./lib/secured');

const SOCKETS = 4000, CLIENTS = 4, SECONDS = 25;
const newKeys = () => generateKeyPairSync('ec', { namedCurve: 'P-256' });

function token({ privateKey }, sub, scope, seconds = 3600) {
  const body = [{ alg: 'ES256' }, { sub, scope, exp: Math.floor(Date.now() / 1000) + seconds }].map(part => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.');
  return `${body}.${sign('sha256', Buffer.from(body), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url')}`;
}

check(async () => {
  const keys = newKeys(), keyFile = path.join(tmp, 'jwt.pem');
  fs.writeFileSync(keyFile, keys.publicKey.export({ type: 'spki', format: 'pem' }));
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--jwt-keys', keyFile] });
  const reader = token(keys, 'guest', 'read:chat/lobby'), sockets = [];
  while (sockets.length < SOCKETS) sockets.push(...await together(100, () => socket(b, '/v1/objects/chat/lobby', reader)));

  const get = (agent, jwt) => new Promise(resolve => http.get({ host: '127.0.0.1', port: b.http, path: '/v1/objects/counter/x/get', agent, headers: bearer(jwt) },
    response => response.resume().on('end', () => resolve(response.statusCode))).on('error', () => resolve(0)));
  const agents = await together(CLIENTS, async i => {
    const agent = new http.Agent({ keepAlive: true, maxSockets: 1, localAddress: `127.0.0.${2 + i}` });
    const status = await get(agent, token(keys, `user-${i}`, 'read:*/*', control ? 600 : -600));
    if (status !== (control ? 200 : 401)) throw new Error(`the first token got ${status}`);
    return agent;
  });

  const payload = Buffer.from(JSON.stringify({ t: 'auth', id: 1, token: token(newKeys(), 'guest', 'read:chat/lobby') }));
  const frame = Buffer.concat([Buffer.from([0x81, 0xfe, payload.length >> 8, payload.length & 255, 0, 0, 0, 0]), payload]);
  for (const tcp of sockets) tcp.on('data', () => tcp.write(frame)).write(Buffer.concat([frame, frame]));
  await sleep(4000);

  const waits = await together(CLIENTS, async i => {
    const fresh = token(keys, `user-${i}`, 'read:*/*'), began = Date.now(), statuses = [];
    while (Date.now() < began + SECONDS * 1000 && statuses.push(await get(agents[i], fresh)) && statuses.at(-1) !== 200) await sleep(1000);
    say(`client ${i} got ${statuses.length} answers in ${Date.now() - began} ms, the last of them ${statuses.at(-1)}`);
    return Date.now() - began;
  });
  const late = waits.filter(wait => wait > 10000).length;
  if (late) defect(`${late} of ${CLIENTS} clients with a good token were not served within 10 s`);
  return 'every client with a good token was served';
});
