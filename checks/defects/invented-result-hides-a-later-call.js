// Happens: an alarm finds ann not ready, has a desk assign a courier, calls that courier, and throws. Once ann is ready, the rehearsal is given "1" or an empty list for the desk's result, and so seems
// to leave out the courier. The alarm fails for ever. Should: it takes effect. (--control names the courier itself. With --audited, two callees each send a message to one audit object.)
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Dispatcher.java')] });
  const get = (name, what) => must(read(b, `dispatcher/${name}/${what}`)), call = (name, method, args) => must(write(b, `dispatcher/${name}/${method}`, args, { seconds: 60 }));
  const ways = control ? ['fixed-courier'] : process.argv.includes('--audited') ? ['audited'] : ['assigned-courier', 'assigned-couriers'], found = [];
  await call('warm', 'runNow', { how: 'audited' });
  await Promise.all(ways.map(async how => {
    await call(`${how}-ann`, 'setReady', { to: false });
    await call(how, 'begin', { how });
    await until(20, async () => (await get(how, 'lastFailure')).includes('not ready'), 'the first attempt to throw');
    await call(`${how}-ann`, 'setReady', { to: true });
    const isDone = await until(30, async () => await get(how, 'status') === 'done');
    const counts = [await get(`${how}-ann`, 'count'), await get(`${how}-bob`, 'count')];
    if (!isDone || counts.some(it => it !== 1)) found.push(`${how} paid ${counts.join(' and ')} times, and ${await get(how, 'lastFailure')}`);
  }));
  if (found.length) defect(`30 s after ann was ready: ${found.join('; ')}`);
  return 'each alarm took effect, and paid each once';
});
