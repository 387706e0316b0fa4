// A webhook has timed out after an independent call. A stranger repeats it with a wrong signature, and the request id in the 401 is the secret voucher that the real sender's turn has drawn.
// No client should be able to predict or learn a turn's randomId().
const path = require('path');
const { check, defect, control, say, THREE_NODES, jar, request, must, until } = require('../lib');
const { secured, call } = require('../lib/secured');

check(async () => {
  const { a } = await secured(THREE_NODES, { tree: process.env.TREE ?? '.', heap: '512m', flags: ['--warm-up=false', '--partitions=1'], apps: [await jar(path.join(__dirname, 'types/Payments.java'))] });
  const leaks = [];
  for (const name of ['first', 'second']) {
    const hook = signature => request(a, 'POST', `/v1/http/order/${name}/webhook`, { body: '{"event": "evt_1001"}', headers: { 'Idempotency-Key': 'evt_1001', 'X-Signature': signature } });
    const settled = signature => until(40, async () => { const answer = await hook(signature); return answer.status && !answer.body?.retryable && answer; }, 'a final answer');
    await must(call(a, `order/${name}/open`, { ownSecret: 'right', givesRequestIds: true }));
    if (!control) {
      await must(call(a, `warehouse/${name}/setDelay`, { millis: 3000 }));
      await until(40, async () => (await hook('right')).status === 504 && (await must(call(a, `ledger/${name}/lines`))).length, 'a half-done turn');
      await must(call(a, `warehouse/${name}/setDelay`, { millis: 0 }));
    }
    const forged = await settled('wrong'), real = await settled('right');
    say(`the stranger got ${forged.status} ${forged.text}, and then the sender ${real.status} ${real.text}`);
    if (real.status !== 200) throw new Error(`the sender got ${real.text}`);
    if (forged.text.includes(real.text)) leaks.push(real.text);
  }
  if (leaks.length) defect(`a stranger was shown the vouchers ${leaks.join(' and ')} before their sender`);
  return 'the stranger drew ids of its own';
});
