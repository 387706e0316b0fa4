// Happens: a public handler checks the PIN first, notes a failed login independently, and rejects. A repeat with a wrong PIN gets the first response, with its session, and is not noted.
// Should: docs/http.md says "check before such a call", which it does. (With --control it notes nothing.)
const { check, defect, control, options, must, request, THREE_NODES } = require('./lib');
const { secured, call } = require(require('path').resolve('checks/defects/lib/secured'));
check(async () => {
  const { a } = await secured(THREE_NODES, await options());
  for (const role of ['shop', 'log', 'vault']) await must(call(a, `shop/x-${role}/topUp`, { amount: 1 }));
  const visit = (where, Pin) => request(a, 'POST', `/v1/http/shop/x-shop/${where}`, { headers: { 'Idempotency-Key': 'login-1', Pin } });
  if (process.argv.includes('--all')) console.log('lookup', (await visit('lookup', '42')).text, (await visit('lookup', '0')).text);
  const where = control ? 'plain' : 'counted', first = await visit(where, '42'), repeat = await visit(where, '0');
  if (first.status !== 200) throw new Error(`the first request got ${first.status}`);
  const text = `the right PIN got "${first.text}", and a wrong one ${repeat.status} "${repeat.text.slice(0, 80)}"`;
  return repeat.text === first.text ? defect(text) : text;
});
