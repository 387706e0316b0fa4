// Happens: a signed-in user whose token has no scope orders on a public path. The token expires, and the retry under the same key reaches another edge over a minute after that. That edge takes it for a stranger's, and applies it again. With --rotate the other edge just lacks a new secret, and no wait is needed; its handler then also sees the valid token.
// Should: "A client with a token has its own keys, whatever its scope. If that token has expired or is otherwise not accepted, a request with a key gets 401." (With --control the token has a scope for some other object.)
const fs = require('fs'), crypto = require('crypto');
const { check, defect, control, say, sleep, tmp, secured, THREE_NODES, SECRET, signed, jarOf, call, ask, bearer, newKey, brief, QUICK } = require('./lib');
const rotates = process.argv.includes('--rotate');

check(async () => {
  const { a, b } = await secured(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  let secret = SECRET;
  if (rotates) { // the new secret has reached a, and not yet b
    secret = crypto.randomBytes(32).toString('hex');
    fs.writeFileSync(`${tmp}/a.secret`, `${SECRET}\n${secret}\n`);
    await a.kill('SIGTERM');
    await a.start({ flags: [...QUICK, '--jwt-secret-file', `${tmp}/a.secret`, '--admin-token-file', `${tmp}/admin.token`] }).ready();
  }
  await call(a, 'kiosk/k/open');
  const token = signed(JSON.stringify({ sub: 'ann', scope: control ? 'openid read:chat/lobby' : 'openid', exp: Math.floor(Date.now() / 1000) + (rotates ? 3600 : 3) }), secret);
  const request = { headers: { ...bearer(token), 'Idempotency-Key': newKey() }, body: '{}' };
  const first = await ask(a, 'POST', '/v1/http/kiosk/k/order', request);
  if (first.status !== 200) throw new Error(`the first attempt got ${brief(first)}`);
  if (!rotates) await sleep(65000);
  const retry = await ask(b, 'POST', '/v1/http/kiosk/k/order', request), orders = (await call(a, 'kiosk/k/orders')).body;
  const isSeen = (await ask(b, 'GET', '/v1/http/kiosk/k/who', { headers: bearer(token) })).text.includes(token);
  say(`first: ${brief(first)}; the very same request at another edge: ${brief(retry)}; the handler sees the token: ${isSeen}`);
  if (orders !== 1) defect(`one request under one key made ${orders} orders`);
  return 'it applied once';
});
