// Happens: a turn notes "N visitors at now()" independently, and then charges with now(). N changes before the retry, which reads the clock as often and calls in the same order. It charges again.
// Should: docs/messages.md, "It may pass now()", whose conditions all hold. (With --control N stays.)
const { scenario, write, read, must, sleep, request } = require('./lib');
scenario(module, async ({ a }, control) => {
  const x = `shop/t${control}`;
  for (const role of ['shop', 'board', 'card', 'books']) await must(write(a, `${x}-${role}/topUp`, { amount: 1 }));
  const busy = write(a, `${x}-books/work`, { millis: 4000 });
  await sleep(300);
  const first = await request(a, 'POST', `/v1/objects/${x}-shop/showAndBuy`, { body: '{}', headers: { 'Content-Type': 'application/json', 'Idempotency-Key': 'order' } });
  if (first.status !== 504) throw new Error(`the first attempt got ${first.status}`);
  await busy;
  if (!control) await must(write(a, `${x}-shop/topUp`, { amount: 1 }));
  await must(write(a, `${x}-shop/showAndBuy`, {}, { key: 'order' }));
  const card = await must(read(a, `${x}-card/lines`));
  return [card.length > 1, JSON.stringify(card)];
});
