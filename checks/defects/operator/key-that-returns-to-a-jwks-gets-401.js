// Happens: a provider replaces its key, and then takes that back. The first tokens of the returned key get a final 401, though the provider publishes it.
// Should: a token whose key is not in the edge's set "gets a retryable 503 until the provider has answered" (docs/security.md). (Control: the third key is a new one.)
const http = require('http'), crypto = require('crypto'), { once } = require('events');
const { check, defect, control, say, sleep, until, request, show, Cluster, THREE_NODES, QUICK } = require('./lib');
const base64 = value => Buffer.from(JSON.stringify(value)).toString('base64url');
function signer(kid) {
  const { publicKey, privateKey } = crypto.generateKeyPairSync('ec', { namedCurve: 'P-256' });
  const text = `${base64({ alg: 'ES256', kid })}.${base64({ sub: 'ann', aud: 'shop', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 600 })}`;
  const signature = crypto.sign('sha256', Buffer.from(text), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url');
  return { jwk: { ...publicKey.export({ format: 'jwk' }), kid }, headers: { authorization: `Bearer ${text}.${signature}` } };
}
check(async () => {
  const first = signer('first');
  let key = first, answer;
  const provider = http.createServer((_, response) => response.end(JSON.stringify({ keys: [key.jwk] })));
  await once(provider.listen(0, '127.0.0.1'), 'listening');
  const { a } = await Cluster.start(THREE_NODES, { heap: '384m', flags: [...QUICK, '--jwt-keys', `http://127.0.0.1:${provider.address().port}/`, '--jwt-audience', 'shop'] });
  for (key of [first, signer('second'), control ? signer('third') : first]) {
    await until(30, async () => !(answer = await request(a, 'GET', '/v1/objects/counter/c/get', { headers: key.headers })).body?.retryable);
    say(`the provider has ${key.jwk.kid}, whose token gets ${answer.status}`);
    if (answer.status === 401) defect(`a token of the provider's present key gets ${show(answer)}`);
    await sleep(6000);
  }
  return 'no token was refused';
});
