// Happens: a turn shows a total on eight boards, and then passes now() to a charge, all independently. The total has changed by the retry, which charges again.
// Should: promise 38. (With --control there are seven boards.)
const { scenario, retried, write, must } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const { card } = await retried(a, x, 'showAndBuy', { boards: control ? 7 : 8 }, () => must(write(a, `shop/${x}-shop/count`)));
  return [card.length !== 1, `the card has ${JSON.stringify(card)}`];
});
