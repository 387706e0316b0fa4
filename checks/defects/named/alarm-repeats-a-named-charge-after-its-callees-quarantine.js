// Happens: an alarm has an order paid by a named call. The order charges a card by a named call, and then times out at the stock. Before the retry, another method of the order earns it a quarantine. Afterwards the card is charged again.
// Should: a named call applies once whatever retries pass. With --control the order is not quarantined.
const path = require('path');
const { check, defect, control, say, sleep, until, read, write, must, Cluster, THREE_NODES, jar } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'], apps: [await jar(path.resolve(__dirname, 'types/Shop.java'))] });
  const count = name => must(read(a, `shop/${name}/count`));
  await must(write(a, 'shop/stock/setSlow', { slow: true }));
  await must(write(a, 'shop/subscription/subscribe'));
  await until(30, () => count('card'), 'the first charge');
  if (!control) await until(90, async () => {
    const answer = await write(a, 'shop/order/compute', { millis: 20000 });
    say(`a long computation: ${answer.text.slice(0, 160)}`);
    return /quarantined/.test(answer.text);
  }, 'the quarantine');
  await sleep(10000);
  await must(write(a, 'shop/stock/setSlow', { slow: false }));
  await until(200, () => count('subscription'), 'the alarm to succeed');
  const charges = await count('card');
  return charges > 1 ? defect(`one alarm has charged the card ${charges} times`) : 'the card was charged once';
}, 400);
