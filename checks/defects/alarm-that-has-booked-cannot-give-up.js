// Happens: an alarm books a seat, and its call to a bank times out. It then gives up, by alarm.attempt() or at a deadline, and fails in every attempt, for good.
// Should: it takes effect, with each call applied once. (With --control it books no seat first. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booking.java', tree)] });
  const get = (name, what) => must(read(b, `booking/${name}/${what}`)), call = (name, method, args) => must(write(b, `booking/${name}/${method}`, args));
  const ways = control ? ['without-a-seat', 'has-only-a-deadline'] : ['tells-a-monitor', 'frees-the-seat', 'wraps-the-timeout', 'has-a-deadline'], found = [];
  await call('warm', 'warmUp');
  await Promise.all(ways.map(async how => {
    await call(how, 'begin', { how, millis: 3000 });
    const isDone = await until(40, async () => await get(how, 'status') === 'done');
    const [seats, reports] = [await get(`${how}-seat`, 'count'), await get(`${how}-monitor`, 'count')];
    say(`${how}: ${isDone ? 'done' : 'not done'}, ${seats} seats, ${reports} reports, ${await get(how, 'lastFailure')}`);
    if (!isDone || seats > 1 || reports > 1) found.push(how);
  }));
  if (found.length) defect(`after 40 s these have not given up: ${found.join(', ')}`);
  return 'each alarm gave up';
});
