// Happens: an alarm books a seat, reads that the wallet is empty, gives the seat back and throws. Once the wallet is filled, it is given the booking's old result, charges the wallet,
// and saves "booked" without a seat. Should: the alarm never takes effect on a call that it has undone.
const { check, defect, control, say, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Checkout.java')] });
  const get = (name, what) => must(read(a, `checkout/${name}/${what}`));
  await must(write(a, 'checkout/warm/runNow', { how: 'unless-booked' }));
  await must(write(a, 'checkout/x-wallet/setReady', { to: false }));
  await must(write(a, 'checkout/x/begin', { how: control ? 'dropping-the-receipt' : 'keeping-the-receipt' }));
  await until(20, async () => (await get('x', 'lastFailure')).includes('empty'), 'the first attempt to throw');
  say('the alarm has given the seat back');
  await must(write(a, 'checkout/x-wallet/setReady', { to: true }));

  await until(20, async () => await get('x', 'status') !== 'new');
  const [status, seats, charges] = [await get('x', 'status'), await get('x-seat', 'count'), await get('x-wallet', 'count')];
  const state = `the order is "${status}", with ${seats} seats and ${charges} charges`;
  if (seats !== charges || seats !== (status === 'new' ? 0 : 1)) defect(state);
  return state;
});
