// Happens: a rehearsal takes a call to succeed, but gives a later read of that callee its answer from before. So a fallback or an undoing seems to follow anyway, and the call is sent.
// A customer pays for a seat that was given back, and two couriers get one parcel. Should: neither. (With --control the alarms go by the call's own outcome. TREE names another build.)
const { check, defect, control, until, sleep, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booking.java', tree)] });
  const get = (name, what) => must(read(b, `booking/${name}/${what}`)), call = (name, method, args) => must(write(b, `booking/${name}/${method}`, args));
  const [order, parcel] = control ? ['trusts-the-bank', 'trusts-ann'] : ['asks-the-bank', 'asks-ann'], late = [`${order}-bank`, `${parcel}-ann`, `${parcel}-gate`];
  await call('warm', 'warmUp');
  for (const name of late) await call(name, 'setReady', { to: false });
  for (const how of [order, parcel]) {
    await call(how, 'begin', { how, millis: 0 });
    await until(20, async () => (await get(how, 'lastFailure')).includes('not ready'), 'the first attempt to throw');
  }
  for (const name of late) {
    if (name.endsWith('gate')) await sleep(5000);
    await call(name, 'setReady', { to: true });
  }
  await sleep(15000);
  const [payments, seats, ann, bob] = await Promise.all([`${order}-bank`, `${order}-seat`, `${parcel}-ann`, `${parcel}-bob`].map(it => get(it, 'count')));
  const state = `the order is "${await get(order, 'status')}" with ${payments} payments and ${seats} seats, and the parcel is "${await get(parcel, 'status')}" with ${ann + bob} couriers`;
  if (payments !== seats || ann + bob !== 1) defect(state);
  return state;
});
