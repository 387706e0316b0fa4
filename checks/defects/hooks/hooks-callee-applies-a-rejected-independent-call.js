// Happens: onEffect calls a shop, whose independent charge is rejected. The hook catches that and mails "declined"; it never throws. The card is topped up, and the hook's host is killed. The retry runs the rejected call again, and the card is charged.
// Should: "A retry applies the same call once, and gets its first answer". Only "a hook that has thrown" makes its failed calls anew. (With --control no host is killed. With --message it is killed, but a message runs the same code, which passes too.)
const path = require('path');
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, request, write, read, must } = require('../lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Sale.java'))] });
  await sleep(10000);
  for (const role of ['shop', 'card', 'mail', 'archive', 'buyer']) await must(write(role === 'buyer' ? b : a, `sale/x-${role}/topUp`, { amount: 0 }));
  await until(30, async () => (await request(a, 'GET', '/v1/admin/objects/sale/x-buyer')).body?.owner === 'b', 'the buyer to be on b');
  const lines = role => must(read(a, `sale/x-${role}/lines`));

  await must(write(a, 'sale/x-buyer/begin', { byMessage: process.argv.includes('--message') }));
  await until(30, async () => (await lines('mail')).length, 'the rejection');
  await must(write(a, 'sale/x-card/topUp', { amount: 100 }));
  if (!control) await b.kill();

  await until(60, async () => (await lines('buyer')).length, "the hook's outcome");
  const [card, mail, shop, buyer] = await Promise.all(['card', 'mail', 'shop', 'buyer'].map(lines)), all = JSON.stringify({ card, mail, shop, buyer });
  if (card.length) defect(`one call was both rejected and applied: ${all}`);
  return `the rejection stood: ${all}`;
});
