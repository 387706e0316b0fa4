// Happens: an alarm hands a parcel to any member of a Set.of, and its owner crashes. The next owner picks another, and is refused. From its second attempt on, the alarm first tells a monitor.
// The host takes that for giving up, and lets the second courier be called too. Should: one courier has the parcel. (With --control no monitor is told.)
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Dispatcher.java')] });
  const get = (name, what) => must(read(b, `dispatcher/${name}/${what}`)), call = (name, method, args) => must(write(b, `dispatcher/${name}/${method}`, args, { seconds: 60 }));
  const how = control ? 'keeping-quiet' : 'reporting-retries', couriers = fn => together(12, i => fn(`x-${i}c`));
  await must(write(a, 'dispatcher/x/setReady', { to: true }));
  await couriers(it => call(it, 'setReady', { to: true }));
  await must(write(a, 'dispatcher/warm/runNow', { how }));
  const first = await get('x', 'anyCourier');
  await couriers(it => call(it, 'beSlowFor', { millis: 2000 }));
  await must(write(a, 'dispatcher/x/begin', { how }));
  await sleep(1000);
  await a.kill();
  say('a has crashed');

  await until(30, async () => await get('x', 'status') === 'done');
  if (first === await get('x', 'anyCourier')) throw new Error('both owners happen to list the set alike');
  const parcels = (await couriers(it => get(it, 'count'))).reduce((sum, it) => sum + it);
  const state = `the order is "${await get('x', 'status')}", and the couriers have ${parcels} parcels`;
  if (parcels !== 1) defect(state);
  return state;
});
