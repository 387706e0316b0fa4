// Happens: --jwt-secret-file has a secret of 44 characters and then one of 64, as while one replaces the other. HS384 and HS512 tokens of the second get 401.
// Should: "List two while you replace one" (docs/security.md), and a credential can be replaced without a restart (79). (Control: both have 64 characters.)
const fs = require('fs'), { createHmac, randomBytes } = require('crypto');
const { check, defect, control, say, sleep, tmp, request, Cluster, THREE_NODES } = require('../lib');
const base64 = value => Buffer.from(JSON.stringify(value)).toString('base64url');
function signer(secret, alg) {
  const text = `${base64({ alg })}.${base64({ sub: 'ann', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 600 })}`;
  return { secret, headers: { authorization: `Bearer ${text}.${createHmac(`sha${alg.slice(2)}`, secret).update(text).digest('base64url')}` } };
}
check(async () => {
  const hs256 = signer(randomBytes(32).toString(control ? 'hex' : 'base64').replace(/\W/g, 'x'), 'HS256'), hs512 = signer(randomBytes(32).toString('hex'), 'HS512');
  const file = `${tmp}/jwt.secret`, refused = [];
  fs.writeFileSync(file, hs256.secret);
  const { a } = await Cluster.start(THREE_NODES, { heap: '384m', flags: ['--warm-up=false', '--jwt-secret-file', file] });
  for (const secrets of [{ hs256 }, { hs256, hs512 }, { hs512, hs256 }, { hs512 }]) {
    fs.writeFileSync(file, Object.values(secrets).map(it => `${it.secret}\n`).join(''));
    await sleep(4000);
    for (const [name, { headers }] of Object.entries(secrets)) {
      const { status, body } = await request(a, 'GET', '/v1/objects/counter/c/get', { headers });
      say(`the file has ${Object.keys(secrets)}: ${name} gets ${status} ${body?.detail ?? ''}`);
      if (status === 401) refused.push(`${name} in [${Object.keys(secrets)}]`);
    }
  }
  if (refused.length) defect(`sound tokens of secrets in the file get 401: ${refused.join(', ')}`);
  return 'each secret counts';
});
