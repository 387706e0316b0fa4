// Happens: an alarm's call times out until a deadline by Instant.now() has passed, and it then tells a monitor instead. It gets key_reused in every attempt, for good.
// Should: it is refused once at most, and then takes effect. (With --control it gives up by its attempt's number.)
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Dispatcher.java')] });
  const get = (name, what) => must(read(b, `dispatcher/${name}/${what}`)), call = (name, method, args) => must(write(b, `dispatcher/${name}/${method}`, args));
  await call('warm', 'runNow', { how: 'audited' });
  await call('x', 'beSlowFor', { millis: 3000 });
  await call('x', 'begin', { how: control ? 'for-three-attempts' : 'until-a-deadline' });
  if (!await until(45, async () => await get('x', 'status') === 'done')) defect(`after 45 s, ${await get('x', 'lastFailure')}`);
  return `the alarm gave up, and told the monitor ${await get('x-monitor', 'count')} time`;
});
