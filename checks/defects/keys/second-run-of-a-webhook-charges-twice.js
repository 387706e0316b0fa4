// Happens: a keyed request without a token draws randomId(), and its first call times out at a busy callee. The host silently runs it again under a random key, and that run makes an independent call and gets a 504. The retry under the same key makes that call again.
// Should: the same id, and one charge (promises 5, 34, 38). (With --control the first callee is not busy. With --old it runs on ac941e04.)
const { check, defect, control, say, sleep, Cluster, THREE_NODES, QUICK, OLD, ownJar, tokenFlags, owner, must, ask, settle, brief } = require('./lib');

check(async () => {
  const tree = process.argv.includes('--old') ? OLD : '.';
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await ownJar('Hook.java', tree)], flags: [...QUICK, ...tokenFlags()] });
  const orderAt = name => ['POST', `/v1/http/hook/${name}/order`, { body: 'order-1', headers: { 'Idempotency-Key': require('crypto').randomUUID() } }];
  await settle(a, ...orderAt('warm'));
  for (const part of ['', '-bank', '-stock']) await must(owner(a, `hook/shop${part}/notes`));
  const busy = owner(a, 'hook/shop-stock/busy', { millis: control ? 0 : 1700 }), order = orderAt('shop');
  await sleep(300);
  const first = await ask(a, ...order);
  say(`the first attempt: ${brief(first)}`);
  if (!first.body?.retryable) throw new Error('the order was not left half done');
  await busy; await sleep(3000);
  say(`the retry: ${brief(await settle(a, ...order))}`);
  const charges = (await must(owner(a, 'hook/shop-bank/notes'))).split(' ');
  if (charges.length > 1) defect(`one request under one key has charged the bank twice: ${charges}`);
  return `the bank was charged once: ${charges}`;
});
