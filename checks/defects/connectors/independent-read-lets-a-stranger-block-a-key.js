// Happens: a public handler checks its sender by an independent @ReadOnly call. A stranger's request gets 401 and changes nothing, but uses up its key. The partner's delivery then gets the stranger's 401, and never runs.
// Should: docs/http.md: "One that changes nothing leaves its key free". (With --control the call is not independent.)
const { check, defect, control, secured, THREE_NODES, jarOf, call, ask, brief, QUICK } = require('./lib');

check(async () => {
  const { a, b } = await secured(THREE_NODES, { apps: [await jarOf('Kiosk.java')], flags: QUICK });
  await call(a, 'kiosk/k/open');
  await call(a, 'partners/all/add', { key: 'right' });
  const post = (node, headers) => ask(node, 'POST', `/v1/http/kiosk/k/voucher${control ? '' : '-checked-apart'}`, { headers: { 'Idempotency-Key': 'order-1001', ...headers }, body: '{"euros":50}' });
  const stranger = await post(b), partner = await post(a, { 'X-Api-Key': 'right' });
  if (stranger.status !== 401) throw new Error(`the stranger got ${brief(stranger)}`);
  if ((await call(a, 'kiosk/k/orders')).body !== 1) defect(`the partner's delivery got ${brief(partner)}, and was not saved`);
  return "the partner's delivery was saved";
});
