// Happens: an alarm's named call is rejected by a card that has asked its bank in an unnamed independent call. No named call has been applied, yet the alarm keeps its keys. The card gets the bank's first "no" for ever, and the alarm never succeeds.
// Should: the next attempt makes its calls anew, as in 0.4.0, and succeeds once there is money. With --control the alarm's call has no name.
const { check, defect, control, sleep, until, Cluster, THREE_NODES, write, read, must, buildTypeScript } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'], apps: [await buildTypeScript('declined-card.ts')] });
  await must(write(a, 'subscription/ann/start', { id: 'ann', isNamed: !control }));
  await until(20, async () => await must(read(a, 'bank/ann/asked')), 'the first attempt');
  await sleep(2000);
  await must(write(a, 'bank/ann/deposit'));
  if (await until(70, () => must(read(a, 'subscription/ann/isPaid')))) return `it was paid, and the bank was asked ${await must(read(a, 'bank/ann/asked'))} times`;
  defect(`70 s after the deposit it is unpaid, and the bank has been asked ${await must(read(a, 'bank/ann/asked'))} time(s)`);
});
