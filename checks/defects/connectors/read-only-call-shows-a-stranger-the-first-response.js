// Happens: a public handler checks its sender by a @ReadOnly call of another object. A stranger who repeats a partner's key and body without the API key gets the partner's secret response, since any call counts as "it would act again".
// Should: the handler judges the repeat and refuses it, as docs/http.md says for one that checks before it writes or calls a method that writes. (With --control it checks without a call.)
const { check, defect, control, say, secured, THREE_NODES, jarOf, call, ask, brief, QUICK } = require('./lib');

check(async () => {
  const { a, b } = await secured(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  await call(a, 'kiosk/k/open');
  await call(a, 'partners/all/add', { key: 'right' });
  const post = (node, headers) => ask(node, 'POST', `/v1/http/kiosk/k/voucher${control ? '-checked-here' : ''}`, { headers, body: '{"euros":50}' });
  const first = await post(a, { 'Idempotency-Key': 'order-1001', 'X-Api-Key': 'right' });
  const fresh = await post(b, { 'Idempotency-Key': 'order-1002' });
  if (first.status !== 200 || fresh.status !== 401) throw new Error(`the partner got ${brief(first)}, and a stranger ${brief(fresh)}`);
  const repeat = await post(b, { 'Idempotency-Key': 'order-1001' });
  say(`the partner: ${brief(first)}; a stranger under a new key: ${brief(fresh)}; under the partner's key: ${brief(repeat)}`);
  if (repeat.text === first.text) defect("a request without an API key got the partner's voucher");
  return 'the stranger learnt nothing';
});
