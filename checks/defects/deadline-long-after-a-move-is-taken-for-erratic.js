// Happens: an alarm's call times out until a deadline by Instant.now(). Its owner is stopped in order, and the next owner repeats that call for several attempts. At the deadline it wants to tell a monitor,
// and gets key_reused for good. Should: it takes effect. (With --control no node is stopped. TREE names another build.)
const { check, defect, control, until, sleep, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { a, b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booking.java', tree)] });
  const get = (name, what) => must(read(b, `booking/${name}/${what}`));
  await must(write(a, 'booking/x/warmUp'));
  // The archive keeps every attempt waiting.
  await must(write(a, 'booking/x/begin', { how: 'has-only-a-deadline', millis: 9000 }));
  await sleep(1000);
  if (!control) await a.kill('SIGTERM');
  let last;
  const isDone = await until(70, async () => {
    const failure = await get('x', 'lastFailure');
    if (failure !== last) say(last = failure);
    return await get('x', 'status') === 'done';
  });
  if (!isDone) defect(`after 70 s, ${last}`);
  return `the alarm took effect, and told the monitor ${await get('x-monitor', 'count')} times`;
});
