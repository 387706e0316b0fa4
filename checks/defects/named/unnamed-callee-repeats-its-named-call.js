// Happens: an alarm calls a broker independently and without a name, the broker charges a card by a named call, and the alarm throws twice. The card is charged three times.
// Should: an alarm makes its calls anew "unless a named one may have been applied" (docs/messages.md). With --control the alarm's own call has a name too.
const { check, defect, control, until, THREE_NODES, Cluster, write, must, jar } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(`${__dirname}/types/Broker.java`)] });
  const count = name => must(write(a, `broker/${name}/add`, { amount: 0 }));
  await must(write(a, 'broker/shop/begin', { way: control ? 'named' : 'unnamed' }));
  await until(90, async () => await count('shop') > 0, 'the last attempt');
  const charges = await count('card');
  return charges === 1 ? 'the card was charged once' : defect(`the card was charged ${charges} times`);
});
