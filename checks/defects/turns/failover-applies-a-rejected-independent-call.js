// Happens: a message's turn makes an independent call, is rejected, notes that by another independent call, and rethrows. Its host is killed meanwhile. The next owner gets the same rejection, throws that run away, and has the call run again: the card is charged, beside the saved "payment declined".
// Should: "A retry applies the same call once, and gets its first answer": nothing is charged, and the message comes back. (With --control no host is killed. With --sold-out a later step is rejected, and the sender hears "declined" of a card that was charged.)
const path = require('path');
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, request, write, read, must } = require('../lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Till.java'))] });
  await sleep(6000);
  for (const role of ['buyer', 'card', 'audit', 'mail', 'shelf']) await must(write(a, `till/x-${role}/topUp`, { cents: 0 }));
  await must(write(b, 'till/x-shop/topUp', { cents: 0 }));
  const owner = async role => (await must(request(a, 'GET', `/v1/admin/objects/till/x-${role}`))).owner;
  if (await owner('shop') !== 'b' || await owner('audit') === 'b') throw new Error(`the shop is on ${await owner('shop')}, and the audit on ${await owner('audit')}`);

  await must(write(a, 'till/x-buyer/place', { how: process.argv.includes('--sold-out') ? 'soldOut' : 'plain' }));
  await until(30, async () => (await must(read(a, 'till/x-audit/lines'))).length, 'the rejection');
  await must(write(a, 'till/x-card/topUp', { cents: 100 }));
  if (!control) await b.kill();

  const lines = role => must(read(a, `till/x-${role}/lines`));
  await until(40, async () => (await lines('buyer')).length || (await lines('shop')).length, "the message's outcome");
  const [card, audit, shop, buyer] = await Promise.all(['card', 'audit', 'shop', 'buyer'].map(lines)), all = JSON.stringify({ card, audit, shop, buyer });
  if (!audit.length) throw new Error(`the card was never declined: ${all}`);
  if (card.length) defect(`one call was both rejected and applied: ${all}`);
  return `the rejection stood: ${all}`;
});
