// Happens: a turn drops expired holds, reading now() for each, and then passes now() to an independent call. Somebody adds a hold before the retry, which charges again.
// Should: promise 38, and "It may pass now()": the two calls differ only by the time. (With --control no hold is added.)
const { scenario, retried, write, must } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  await must(write(a, `shop/${x}-shop/hold`, { seat: 'a' }));
  const { card } = await retried(a, x, 'sweepAndBuy', {}, () => control || must(write(a, `shop/${x}-shop/hold`, { seat: 'b' })));
  return [card.length !== 1, `the card has ${JSON.stringify(card)}`];
});
