// Happens: a turn and its callee each pass now() to an independent call, and the turn's host is killed. The retry applies both again.
// Should: "A retry applies the same call once". (With --control no host is killed.)
const path = require('path');
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, request, write, read, must } = require('../lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Stamper.java'))] });
  await sleep(6000);
  for (const name of ['card', 'clerk', 'shelf']) await must(write(a, `stamper/${name}/note`, { line: 'open' }));
  await must(write(b, 'stamper/shop/note', { line: 'open' }));
  const { owner } = await must(request(a, 'GET', '/v1/admin/objects/stamper/shop'));
  if (owner !== 'b') throw new Error(`the shop is on ${owner}`);

  const charges = async () => (await must(read(a, 'stamper/card/lines'))).slice(1);
  const purchase = until(60, async () => {
    const answer = await request(a, 'POST', '/v1/objects/stamper/shop/buy', { headers: { 'Idempotency-Key': 'order-1' } });
    return answer.status && !answer.body?.retryable && answer;
  }, 'an answer');
  await until(30, async () => (await charges()).length >= 2, 'both calls');
  if (!control) await b.kill();

  const receipt = await must(purchase), lines = await charges();
  if (lines.length !== 2 || lines[0] !== receipt) defect(`the client was told "${receipt}", and the card has ${JSON.stringify(lines)}`);
  return `each call applied once: ${JSON.stringify(lines)}`;
});
