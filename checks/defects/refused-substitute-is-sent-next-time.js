// Happens: an alarm hands a parcel to any member of a Set.of, and its owner crashes. The next owner picks another, and gets key_reused. That counts as the alarm's own throw, so its next
// attempt makes the call, and two couriers have the parcel. Should: code that never throws or catches by itself has one call applied.
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Checkout.java')] });
  const how = control ? 'first-courier' : 'any-courier', get = (name, what) => must(read(b, `checkout/${name}/${what}`));
  const couriers = fn => together(12, i => fn(`x-${i}c`));
  await must(write(a, 'checkout/x/setReady', { to: true }));
  await couriers(it => must(write(b, `checkout/${it}/setReady`, { to: true })));
  await must(write(a, 'checkout/warm/runNow', { how }));
  const first = await get('x', 'anyCourier');
  await couriers(it => must(write(b, `checkout/${it}/beSlowFor`, { millis: 2000 })));
  await must(write(a, 'checkout/x/begin', { how }));
  await sleep(1000);
  await a.kill();
  say('a has crashed');

  await until(30, async () => await get('x', 'status') === 'shipped');
  if (!control && first === await get('x', 'anyCourier')) throw new Error('both owners happen to list the set alike');
  const parcels = (await couriers(it => get(it, 'count'))).reduce((sum, it) => sum + it);
  const state = `the order is "${await get('x', 'status')}", and the couriers have ${parcels} parcels`;
  if (parcels !== 1) defect(state);
  return state;
});
