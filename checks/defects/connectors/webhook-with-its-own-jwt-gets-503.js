// Happens: with --jwt-keys URL, a webhook whose sender signs with a JWT of its own (as Google Pub/Sub and Teams do) gets 503 on a public path, whenever the edge has not met that key for 30 s. A sender that retries less often is never served. While the identity provider is down, none is.
// Should: a public path needs no token, and its handler sees another system's Authorization. (With --control the sender's JWT is in another header.)
const crypto = require('crypto'), http = require('http'), fs = require('fs');
const { check, defect, control, say, sleep, until, tmp, Cluster, THREE_NODES, jarOf, ask, bearer, brief, QUICK } = require('./lib');

function signer(kid, iss) {
  const { privateKey, publicKey } = crypto.generateKeyPairSync('rsa', { modulusLength: 2048 });
  return { jwk: { ...publicKey.export({ format: 'jwk' }), kid }, sign(claims) {
    const body = [{ alg: 'RS256', kid }, { iss, exp: Math.floor(Date.now() / 1000) + 3600, ...claims }].map(it => Buffer.from(JSON.stringify(it)).toString('base64url')).join('.');
    return `${body}.${crypto.sign('sha256', Buffer.from(body), privateKey).toString('base64url')}`;
  } };
}

check(async () => {
  const ours = signer('ours-1', 'https://login.example'), theirs = signer('theirs-1', 'https://push.example');
  const provider = http.createServer((_, response) => response.end(JSON.stringify({ keys: [ours.jwk] }))).listen(0, '127.0.0.1');
  const apps = [await jarOf('Kiosk.java')];
  fs.writeFileSync(`${tmp}/admin.token`, crypto.randomBytes(32).toString('hex'));
  const { a } = await Cluster.start(THREE_NODES, { apps, flags: [...QUICK, '--jwt-keys', `http://127.0.0.1:${provider.address().port}/keys`, '--jwt-issuer', 'https://login.example', '--admin-token-file', `${tmp}/admin.token`] });
  const owner = { headers: bearer(ours.sign({ sub: 'owner', scope: 'write:*/*' })) };
  await until(30, async () => (await ask(a, 'POST', '/v1/objects/kiosk/k/open', owner)).status === 200, 'a first write');

  for (let attempt = 1; attempt <= 3; attempt++) {
    const jwt = theirs.sign({ sub: 'pusher', aud: 'https://shop.example/order' });
    const answer = await ask(a, 'POST', '/v1/http/kiosk/k/order', { headers: control ? { 'X-Signature': jwt } : bearer(jwt), body: '{}' });
    say(`delivery ${attempt}: ${brief(answer)} ${answer.body?.detail ?? ''}`);
    if (answer.status === 200) return 'the webhook was delivered';
    if (attempt < 3) await sleep(32000);
  }
  defect('on a healthy cluster, three deliveries 32 s apart all got 503, and the handler never ran');
});
