// Happens: the first attempt admits ann. The retry makes a new call, for bob, but now() gives it a time from before bob's acknowledged arrival.
// Should: "A retry reads the present time", unless its call differs "only by the time". (With --control bob is admitted under a new key.)
const { scenario, retried, write, must } = require('./lib');
scenario(module, async ({ a }, x, control) => {
  await must(write(a, `shop/${x}-shop/enqueue`, { who: 'ann' }));
  let arrival, fresh;
  const { answer, card } = await retried(a, x, 'admitNext', {}, async () => {
    arrival = await must(write(a, `shop/${x}-shop/enqueue`, { who: 'bob' }));
    if (control) fresh = await must(write(a, `shop/${x}-shop/admitNext`));
  });
  const wait = Number((fresh ?? answer).split(' ').pop()) - arrival;
  return [wait < 0, `bob was admitted ${wait} ms after he came: ${JSON.stringify(card.slice(0, 2))}`];
});
