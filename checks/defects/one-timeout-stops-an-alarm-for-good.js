// Happens: an alarm pays two accounts, catches one timeout, and throws at the end so that it is tried again. It uses each call's result, so the rehearsal dies on an invented null,
// and the timeout stands for ever. Should: nothing was undone, so a further attempt gets the real answer and takes effect.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Payroll.java')] });
  const how = control ? 'dropping-receipts' : 'keeping-receipts', get = (name, what) => must(read(a, `payroll/${name}/${what}`));
  await must(write(a, 'payroll/warm/runNow', { how: 'read-and-finally' }));
  for (const name of ['x', 'x-bob']) await must(write(a, `payroll/${name}/create`));
  await must(write(a, 'payroll/x-ann/beSlowFor', { millis: 1500 }));
  await must(write(a, 'payroll/x/begin', { how }));
  await until(20, () => get('x', 'lastFailure'), 'the first attempt to time out');
  say('one call has timed out');

  const rang = await until(40, async () => await get('x', 'status') === 'done');
  const paid = [await get('x-ann', 'payments'), await get('x-bob', 'payments')];
  if (!rang || paid.some(count => count !== 1)) defect(`40 s later the accounts were paid ${paid.join(' and ')} times, and ${rang ? 'the alarm took effect' : await get('x', 'lastFailure')}`);
  return 'the alarm took effect, and paid each account once';
});
