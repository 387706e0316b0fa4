// Happens: an alarm takes a seat, has a desk give it back, and throws. The desk does so, but answers too late to report its footprint. After a write, the alarm saves "done" with no seat.
// Should: it does not take effect without its seat. (With --control the desk answers in time.)
const { check, defect, control, say, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Dispatcher.java')] });
  const get = (name, what) => must(read(b, `dispatcher/${name}/${what}`)), call = (name, method, args) => must(write(b, `dispatcher/${name}/${method}`, args, { seconds: 60 }));
  const how = control ? 'quick-desk' : 'slow-desk';
  await call('warm', 'runNow', { how: 'audited' });
  await call('x', 'setReady', { to: false });
  await call('x', 'begin', { how });
  await until(20, async () => /attempt [2-9].*on hold/.test(await get('x', 'lastFailure')), 'two attempts to throw');
  await call('x', 'setReady', { to: true });
  say('the order is no longer on hold');
  await until(40, async () => await get('x', 'status') === 'done');
  const status = await get('x', 'status'), seats = await get('x-seat', 'count'), state = `the order is "${status}", with ${seats} seats`;
  if (status === 'done' && seats !== 1) defect(state);
  return state;
});
