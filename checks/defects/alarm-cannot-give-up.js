// Happens: an alarm pays one account, is rejected by a second, and from its third attempt on gives up and takes the payment back. That call gets key_reused in every attempt, although nothing has
// changed the object's state. Should: an alarm can give up by alarm.attempt(), and tell another object so.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Payroll.java')] });
  const get = (name, what) => must(read(a, `payroll/${name}/${what}`));
  await must(write(a, 'payroll/x-bob/setReady', { to: control }));
  await must(write(a, 'payroll/x/begin', { how: 'giving-up' }));
  say('the alarm is set');

  const rang = await until(45, async () => await get('x', 'status') === 'done'), paid = await get('x-ann', 'payments');
  if (!rang) defect(`45 s later ${paid} payment stands, and ${await get('x', 'lastFailure')}`);
  if (paid !== (control ? 1 : 0)) defect(`the alarm took effect, and ${paid} payment stands`);
  return 'the alarm took effect';
});
