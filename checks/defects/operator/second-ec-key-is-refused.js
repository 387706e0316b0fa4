// Happens: --jwt-keys has a P-256 key and then a P-384 key, as while one replaces the other. Tokens of the second get 401.
// Should: "Each counts" (docs/security.md), and a credential can be replaced without a restart (79). (Control: both keys are on P-384.)
const fs = require('fs'), crypto = require('crypto');
const { check, defect, control, say, sleep, tmp, request, Cluster, THREE_NODES } = require('../lib');
const base64 = value => Buffer.from(JSON.stringify(value)).toString('base64url');
function signer(bits) {
  const { publicKey, privateKey } = crypto.generateKeyPairSync('ec', { namedCurve: `P-${bits}` });
  const text = `${base64({ alg: `ES${bits}` })}.${base64({ sub: 'ann', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 600 })}`;
  const signature = crypto.sign(`sha${bits}`, Buffer.from(text), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url');
  return { pem: publicKey.export({ type: 'spki', format: 'pem' }), headers: { authorization: `Bearer ${text}.${signature}` } };
}
check(async () => {
  const old = signer(control ? 384 : 256), fresh = signer(384), file = `${tmp}/keys.pem`, refused = [];
  fs.writeFileSync(file, old.pem);
  const { a } = await Cluster.start(THREE_NODES, { heap: '384m', flags: ['--warm-up=false', '--jwt-keys', file] });
  for (const keys of [{ old }, { old, fresh }, { fresh, old }, { fresh }]) {
    fs.writeFileSync(file, Object.values(keys).map(key => key.pem).join(''));
    await sleep(6000);
    for (const [name, { headers }] of Object.entries(keys)) {
      const { status, body } = await request(a, 'GET', '/v1/objects/counter/c/get', { headers });
      say(`the file has ${Object.keys(keys)}: ${name} gets ${status} ${body?.detail ?? ''}`);
      if (status === 401) refused.push(`${name} in [${Object.keys(keys)}]`);
    }
  }
  if (refused.length) defect(`sound tokens of keys in the file get 401: ${refused.join(', ')}`);
  return 'each key counts';
});
