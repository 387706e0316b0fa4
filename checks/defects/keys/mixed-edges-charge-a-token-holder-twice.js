// Happens: during an upgrade, a keyed request whose token lacks the scope is left half done through a new edge (504). Its retry through an old edge draws another randomId(), and its independent call applies twice.
// Should: one charge (promises 5, 34, 38, 102). (With --control the retry takes the same edge. With --reverse the first edge is the old one.)
const { check, defect, control, say, sleep, Cluster, THREE_NODES, QUICK, OLD, oldJar, tokenFlags, roll, owner, must, ask, settle, brief, bearer, token, newKey } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Hook.java')], flags: [...QUICK, ...tokenFlags()] });
  await roll([a], { tree: '.' });
  const [one, other] = process.argv.includes('--reverse') ? [b, a] : [a, b];
  for (const part of ['', '-bank', '-stock']) await must(owner(one, `hook/shop${part}/notes`));
  const busy = owner(one, 'hook/shop-stock/busy', { millis: 4000 });
  await sleep(500);
  const order = ['POST', '/v1/http/hook/shop/order', { body: 'order-1', headers: { 'Idempotency-Key': newKey(), ...bearer(token('ann', 'read:hook/*')) } }];
  const first = await ask(one, ...order);
  say(`the first attempt: ${brief(first)}`);
  if (!first.body?.retryable || !await must(owner(one, 'hook/shop-bank/notes'))) throw new Error('the order was not left half done');
  await busy;
  say(`the retry: ${brief(await settle(control ? one : other, ...order))}`);
  const charges = (await must(owner(one, 'hook/shop-bank/notes'))).split(' ');
  if (charges.length > 1) defect(`one request under one key has charged the bank twice: ${charges}`);
  return 'the bank was charged once';
});
