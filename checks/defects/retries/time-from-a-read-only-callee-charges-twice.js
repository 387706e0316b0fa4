// Happens: a @ReadOnly callee returns now(), and the turn passes that to an independent call. One retry applies it twice, though no state has changed.
// Should: promise 38: the calls differ "only by the time". (With --control the callee lacks @ReadOnly.)
const { scenario, retried } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  const { card } = await retried(a, x, 'readTime', { locks: control });
  return [card.length !== 1, `the card has ${JSON.stringify(card)}`];
});
