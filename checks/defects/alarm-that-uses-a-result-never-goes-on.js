// Happens: an alarm collects from each member who is ready, and throws while one is not. The result is a BigDecimal, an enum, an Optional or a record that has one, for which a rehearsal invents null.
// Once ann is ready, the alarm still fails for ever. Should: it takes effect, and each has paid once. (With --control the result is a long. TREE names another build.)
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const { b } = await Cluster.start(THREE_NODES, { tree, flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booking.java', tree)] });
  const get = (name, what) => must(read(b, `booking/${name}/${what}`)), call = (name, method, args) => must(write(b, `booking/${name}/${method}`, args));
  const ways = control ? ['sums-longs'] : ['sums-decimals', 'sums-receipts', 'switches-on-an-enum', 'unwraps-an-optional'], found = [];
  await call('warm', 'warmUp');
  await Promise.all(ways.map(async how => {
    await call(`${how}-ann`, 'setReady', { to: false });
    await call(how, 'begin', { how, millis: 0 });
    await until(20, async () => (await get(how, 'lastFailure')).includes('not ready'), 'the first attempt to throw');
    await call(`${how}-ann`, 'setReady', { to: true });
    const isDone = await until(25, async () => await get(how, 'status') === 'done');
    const counts = [await get(`${how}-ann`, 'count'), await get(`${how}-bob`, 'count')];
    say(`${how}: ${isDone ? 'done' : 'not done'}, paid ${counts.join(' and ')} times, ${await get(how, 'lastFailure')}`);
    if (!isDone || counts.some(it => it !== 1)) found.push(how);
  }));
  if (found.length) defect(`25 s after ann was ready, these have not taken effect: ${found.join(', ')}`);
  return 'each alarm took effect, and each member paid once';
});
