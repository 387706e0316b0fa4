// Happens: an alarm calls a checkout independently, which charges a card by a named call and then throws. Every attempt of the alarm charges the card again.
// Should: a named call applies once whatever retries pass. With --control, the alarm calls the checkout in the ordinary way. This needs the package registry.
const { check, defect, control, sleep, until, Cluster, THREE_NODES, SMALL, write, read, must, build } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('billing.ts')] });
  await must(write(a, 'subscription/ada/start', { customer: 'ada', isIndependent: !control }));
  await until(30, () => must(read(a, 'card/ada/charges')), 'the first charge');
  await sleep(5000);
  await must(write(a, 'stock/boxes/refill'));
  const attempts = await until(60, () => must(read(a, 'subscription/ada/attempts')), 'the alarm to succeed'), charges = await must(read(a, 'card/ada/charges'));
  if (charges > 1) defect(`one alarm has charged the card ${charges} times in ${attempts} attempts`);
  return `the card was charged once in ${attempts} attempts`;
});
