// Happens: an alarm books a seat and hands a parcel to any member of a Set.of, and its owner crashes. From its second attempt on, it first tells a monitor. That new call makes the log name the new process,
// so the refusal of another courier does not count, and the next attempt calls that one too. Should: one courier has the parcel. (With --control no monitor is told. TREE names another build.)
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a, b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booking.java', tree)] });
  const get = (name, what) => must(read(b, `booking/${name}/${what}`)), couriers = fn => together(12, i => fn(`x-${i}c`));
  await must(write(a, 'booking/x/warmUp'));
  await couriers(it => must(write(b, `booking/${it}/setReady`, { to: true })));
  const first = await get('x', 'anyCourier');
  await must(write(a, 'booking/x/begin', { how: control ? 'keeping-quiet' : 'reporting-retries', millis: 0 }));
  await sleep(1200);
  await a.kill();
  say('a has crashed');

  await until(30, async () => await get('x', 'status') === 'done');
  if (first === await get('x', 'anyCourier')) throw new Error('both owners happen to list the set alike');
  const parcels = (await couriers(it => get(it, 'count'))).reduce((sum, it) => sum + it);
  const state = `the order is "${await get('x', 'status')}", and the couriers have ${parcels} parcels`;
  if (parcels !== 1) defect(state);
  return state;
});
