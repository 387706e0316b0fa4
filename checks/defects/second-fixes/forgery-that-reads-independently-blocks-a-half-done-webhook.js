// Happens: a webhook has timed out after it credited a ledger. A stranger repeats it with a wrong signature. The handler makes an independent call of a @ReadOnly method, and answers 401. The stranger sees the real turn's randomId(), and the sender's retries get key_expired for good.
// Should: a request "that changes nothing leaves its key free", and gets only its status while another is half done (docs/http.md). (With --control that call is an ordinary one.)
const { check, defect, control, THREE_NODES, SMALL, jar, source, request, must, until, secured, call } = require('./lib');

// The handler asks the merchant for the secret before it checks the signature.
const TYPES = source('Payments.java').replace('"acme").call', control ? '"acme").call' : '"acme").independently("secret").call');

check(async () => {
  const { a } = await secured(THREE_NODES, { ...SMALL, apps: [await jar(TYPES)] });
  const hook = signature => request(a, 'POST', '/v1/http/order/o/webhook', { body: '{}', headers: { 'Idempotency-Key': 'evt_1001', 'X-Signature': signature } });
  const settled = signature => until(40, async () => { const answer = await hook(signature); return answer.status && !answer.body?.retryable && answer; }, 'a final answer');
  await must(call(a, 'order/o/open', { ownSecret: '', givesRequestIds: true }));
  await must(call(a, 'warehouse/o/setDelay', { millis: 3000 }));
  await until(40, async () => (await hook('right')).status === 504 && (await must(call(a, 'ledger/o/lines'))).length, 'a half-done turn');
  await must(call(a, 'warehouse/o/setDelay', { millis: 0 }));
  const forgery = await settled('wrong'), retry = await settled('right');
  const status = await must(call(a, 'order/o/status')), [voucher] = await must(call(a, 'ledger/o/lines')), isShown = forgery.text.includes(voucher);
  const outcome = `the forgery got ${forgery.status} ${isShown ? 'with' : 'without'} the voucher, the retry got ${retry.body?.code ?? retry.status}, and the order is ${status}`;
  if (isShown || status !== 'paid') defect(outcome);
  return outcome;
});
