// Happens: a webhook is half done. A stranger repeats it with a wrong signature, while the handler's independent call of a read-only method times out, so the handler answers 503. That uses up the key, and the sender's retries get key_expired for good.
// Should: a request that changes nothing leaves its key free, whatever its status (http.md, promise 176). (With --control the read is quick, and the forgery gets 401.)
const path = require('path'), { check, defect, control, say, THREE_NODES, jar, request, must, show, sleep, until } = require('../lib'), { secured, call } = require('../lib/secured');
check(async () => {
  const { a } = await secured(THREE_NODES, { heap: '512m', flags: ['--warm-up=false', '--partitions=1'], apps: [await jar(path.join(__dirname, 'types/Till.java'))] });
  const failures = [];
  // The first round has no half-done turn, and shows that the same forgery is harmless then.
  for (const name of ['fresh', 'half-1', 'half-2']) {
    const hook = signature => request(a, 'POST', `/v1/http/sale/${name}/webhook`, { body: '{"event": "evt_1001"}', headers: { 'Idempotency-Key': 'evt_1001', 'X-Signature': signature } });
    const settled = signature => until(40, async () => { const answer = await hook(signature); return answer.status && !answer.body?.retryable && answer; }, 'a final answer');
    const delay = (what, millis) => must(call(a, `vault/${what}-${name}/setDelay`, { millis }));
    await must(call(a, `sale/${name}/open`)); await delay('keys', 0);
    if (name !== 'fresh') {
      await delay('stock', 3000);
      await until(40, async () => (await hook('right')).status === 504 && await must(call(a, `ledger/${name}/credits`)), 'a half-done turn');
      await delay('stock', 0);
    }
    await delay('keys', control ? 0 : 3000);
    say(`${name}: the forgery got ${show(await settled('wrong'))}`);
    await delay('keys', 0); await sleep(1000);
    const retry = await settled('right'), status = await must(call(a, `sale/${name}/status`)), credits = await must(call(a, `ledger/${name}/credits`));
    say(`${name}: the sender got ${show(retry)}. The sale is ${status}, with ${credits} credit`);
    if (status !== 'paid' || credits !== 1) failures.push(`${name} got ${show(retry)} and is ${status}, with ${credits} credit`);
  }
  return failures.length ? defect(`a stranger has blocked a webhook: ${failures.join('; ')}`) : 'each webhook finished its turn';
});
