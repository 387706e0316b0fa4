// Happens: a line of a sound PEM key begins with "//", as one base64 line in 4,096 does. It is dropped as a comment. After a rotation to that key every token gets 401, and a node that has it does not start.
// Should: the key works (promises 71, 79, 100), as it does in ac941e04 (--old). (--control takes a key without such a line.)
const fs = require('fs'), crypto = require('crypto');
const { check, defect, control, sleep, tmp, request, Cluster, THREE_NODES } = require('../lib');
const base64 = value => Buffer.from(JSON.stringify(value)).toString('base64url');

function signer(hasSlashes) {
  for (;;) {
    const { publicKey: pem, privateKey: key } = crypto.generateKeyPairSync('ec', { namedCurve: 'P-256', publicKeyEncoding: { type: 'spki', format: 'pem' }, privateKeyEncoding: { type: 'pkcs8', format: 'pem' } });
    if (/^\/\//m.test(pem) !== hasSlashes) continue;
    const text = `${base64({ alg: 'ES256' })}.${base64({ sub: 's', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 900 })}`;
    return { pem, headers: { authorization: `Bearer ${text}.${crypto.sign('sha256', Buffer.from(text), { key, dsaEncoding: 'ieee-p1363' }).toString('base64url')}` } };
  }
}

check(async () => {
  const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? '../old' : '.', first = signer(false), second = signer(!control), file = `${tmp}/keys.pem`;
  fs.writeFileSync(file, first.pem);
  const { a } = await Cluster.start(THREE_NODES, { tree, heap: '512m', flags: ['--warm-up=false', '--jwt-keys', file] });
  const statusFor = async ({ headers }) => (await request(a, 'GET', '/v1/objects/counter/c/get', { headers })).status;
  if (await statusFor(first) !== 200) throw new Error('the first key does not work');
  fs.writeFileSync(file, second.pem);
  await sleep(8000);
  const status = await statusFor(second);
  await a.kill();
  const starts = await a.start().settled(), summary = `the new key's token gets ${status}, and a restarted node ${starts ? 'is ready' : `ends: ${a.lastWords}`}`;
  if (status !== 200 || !starts) defect(summary);
  return summary;
});
