// Happens: a kept TypeScript instance's webhook only notes an event in a private field. Its key stays free, so a repeat with a new signature is applied again.
// Should: a repeat is never applied, and yet a forgery that gets the same 200 does not block the delivery. (With --control the repeat has the same headers.)
const { check, defect, control, secured, options, call, request, must, sleep, THREE_NODES } = require('./lib');
check(async () => {
  const { a } = await secured(THREE_NODES, await options('inbox.ts'));
  await must(call(a, 'inbox/main/open'));
  for (const signature of ['forged', 'right 1', control ? 'right 1' : 'right 2']) {
    const { status, text } = await request(a, 'POST', '/v1/http/inbox/main/webhook', { body: 'paid', headers: { 'Idempotency-Key': 'event-1', 'X-Signature': signature } });
    if (status !== 200) throw new Error(`a delivery got ${status} ${text}`);
  }
  await sleep(1000);
  const lines = await must(call(a, 'inbox/main/lines')), text = `a forgery and two deliveries under one key left ${JSON.stringify(lines)}`;
  return lines.length !== 2 ? defect(text) : text;
});
