// Happens: an operator withdraws a signing key by putting '#' before each line of its certificate, and adds the new one below. The edge says that it has reloaded, goes on accepting the old key, and refuses the new.
// Should: the old key's tokens get 401, and its sockets close with 4401. (Control: the same edit to PEM public keys.)
const fs = require('fs'), crypto = require('crypto'), { once } = require('events');
const { check, defect, control, say, sleep, tmp, run, request, Cluster, THREE_NODES } = require('../typescript/lib');
const WebSocket = require('../clients/lib/packages').npm('ws'), base64 = value => Buffer.from(JSON.stringify(value)).toString('base64url');

async function signer(name) {
  await run('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', `/CN=${name}`, '-keyout', `${tmp}/${name}.key`, '-out', `${tmp}/${name}.crt`]);
  const key = fs.readFileSync(`${tmp}/${name}.key`), text = `${base64({ alg: 'RS256' })}.${base64({ sub: name, scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 600 })}`;
  const pem = control ? crypto.createPublicKey(key).export({ type: 'spki', format: 'pem' }) : fs.readFileSync(`${tmp}/${name}.crt`, 'utf8');
  return { pem, headers: { authorization: `Bearer ${text}.${crypto.sign('sha256', Buffer.from(text), key).toString('base64url')}` } };
}

check(async () => {
  const old = await signer('old'), fresh = await signer('new'), file = `${tmp}/keys.pem`;
  fs.writeFileSync(file, old.pem);
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false', '--jwt-keys', file] });
  const statusFor = async ({ headers }) => (await request(a, 'GET', '/v1/objects/counter/c/get', { headers })).status;
  if (await statusFor(old) !== 200) throw new Error('the first key does not work');
  const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/objects/counter/c`, { headers: old.headers });
  await once(socket, 'message');

  fs.writeFileSync(file, `${old.pem.trim().replace(/^/gm, '# ')}\n${fresh.pem}`);
  await sleep(8000);
  const [before, after] = [await statusFor(old), await statusFor(fresh)];
  say(`the old key gets ${before}, the new one ${after}, and the old key's socket is ${socket.readyState === 1 ? 'open' : 'closed'}`);
  say(`the log: ${fs.readFileSync(`${a.data}.log`, 'utf8').split('\n').findLast(line => /reload/i.test(line))}`);
  if (before === 200) defect('a certificate that is commented out still lets tokens in');
  return 'the old key is refused';
});
