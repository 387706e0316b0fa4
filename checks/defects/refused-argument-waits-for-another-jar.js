// Happens: a record's constructor refuses an offer that has expired on its way. All hosts have the same jar, but the message waits a day for another, and so do all those behind it.
// Should: it fails, and later messages go on. (With --control the offer is still valid when it arrives.)
const { check, defect, control, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Dispatcher.java')] });
  const get = (name, what) => must(read(b, `dispatcher/${name}/${what}`)), call = (name, method, args) => must(write(b, `dispatcher/${name}/${method}`, args, { seconds: 60 }));
  await call('warm', 'offer', { validMillis: 600000 });
  await call('x', 'offer', { validMillis: control ? 600000 : 1000 });
  if (!await until(30, async () => await get('x-inbox', 'count') === 1)) defect('after 30 s, the message behind the offer has not been applied');
  return 'the message behind the offer was applied';
});
