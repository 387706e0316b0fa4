// A webhook has timed out after an independent call. A stranger repeats it with a wrong signature, and the handler, which reads its secret from another object, answers 401. The sender's retries then get key_expired for good.
// A request that changes nothing should leave its key free, so that the retry finishes the half-done turn.
const path = require('path');
const { check, defect, control, say, THREE_NODES, jar, request, must, show, until } = require('../lib');
const { secured, call } = require('../lib/secured');

check(async () => {
  const { a } = await secured(THREE_NODES, { tree: process.env.TREE ?? '.', heap: '512m', flags: ['--warm-up=false', '--partitions=1'], apps: [await jar(path.join(__dirname, 'types/Payments.java'))] });
  const failures = [];
  // In the first round the order has the secret itself.
  for (const [name, ownSecret] of [['own', 'right'], ['asks-1', ''], ['asks-2', '']]) {
    const hook = signature => request(a, 'POST', `/v1/http/order/${name}/webhook`, { body: '{"event": "evt_1001"}', headers: { 'Idempotency-Key': 'evt_1001', 'X-Signature': signature } });
    const settled = signature => until(40, async () => { const answer = await hook(signature); return answer.status && !answer.body?.retryable && answer; }, 'a final answer');
    await must(call(a, `order/${name}/open`, { ownSecret, givesRequestIds: false }));
    await must(call(a, `warehouse/${name}/setDelay`, { millis: 3000 }));
    await until(40, async () => (await hook('right')).status === 504 && (await must(call(a, `ledger/${name}/lines`))).length, 'a half-done turn');
    await must(call(a, `warehouse/${name}/setDelay`, { millis: 0 }));
    if (!control) say(`${name}: the forgery got ${show(await settled('wrong'))}`);
    const retry = await settled('right'), status = await must(call(a, `order/${name}/status`)), credits = await must(call(a, `ledger/${name}/lines`));
    say(`${name}: the sender's retry got ${retry.status} ${retry.text}. The order is ${status}, with ${credits.length} credit`);
    if (status !== 'paid' || credits.length !== 1) failures.push(`${name} got ${show(retry)} and is ${status}`);
  }
  if (failures.length) defect(`a stranger has blocked a webhook whose ledger was already credited: ${failures.join('; ')}`);
  return 'each retry finished its turn';
});
