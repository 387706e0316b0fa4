// Happens: an alarm calls an order independently("pay"), which calls a card independently("charge"). The order's host crashes after the charge, and the order's next run is rejected before it gets that far. The alarm takes new keys, and the card is charged twice.
// Should: a named call applies once, whatever attempts throw (messages.md, promises 59 and 148). (With --control no host crashes.)
const path = require('path'), { check, defect, control, Cluster, jar, write, read, must, until, say, THREE_NODES } = require('../lib');
check(async () => {
  const { a, c } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false', '--partitions', '1'], apps: [await jar(path.join(__dirname, 'types/Billing.java'))] });
  await must(write(c, 'order/ann/touch'));
  await must(write(a, 'shop/ann/close', { seconds: 0 }));
  await must(write(a, 'plan/ann/renew'));
  await until(20, async () => await must(read(a, 'card/ann/charges')), 'the charge');
  await must(write(a, 'shop/ann/close', { seconds: 15 }));
  if (!control) await c.kill();
  say(`the card is charged, the shop is closed for 15 s${control ? '' : ", and the order's host is killed"}`);
  const status = await until(120, async () => { const it = await must(read(a, 'plan/ann/status')); return it !== 'due' && it; }, 'the alarm to succeed');
  const charges = await must(read(a, 'card/ann/charges')), text = `one alarm was ${status}, and the card has ${charges} charge(s)`;
  return charges > 1 ? defect(text) : text;
});
