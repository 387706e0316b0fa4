// Happens: an alarm pays one account, and is rejected by a second. If it gives up by alarm.attempt() and takes the payment back, that call gets key_reused in every attempt. If it gives up
// by now(), without any call, that run is thrown away. Both fail for ever. Should: an alarm can give up.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Payroll.java')] });
  const get = (name, what) => must(read(a, `payroll/${name}/${what}`));
  const found = [];
  await must(write(a, 'payroll/warm/runNow', { how: 'read-and-finally' }));

  await Promise.all([['giving-up', control ? 1 : 0], ['giving-up-in-time', 1]].map(async ([how, expected]) => {
    await must(write(a, `payroll/${how}-bob/setReady`, { to: control }));
    await must(write(a, `payroll/${how}/begin`, { how }));
    say(`${how} is set`);
    const rang = await until(45, async () => await get(how, 'status') === 'done'), paid = await get(`${how}-ann`, 'payments');
    if (!rang || paid !== expected) found.push(`${paid} payment of ${how} stands, and ${rang ? 'it took effect' : await get(how, 'lastFailure')}`);
  }));
  if (found.length) defect(`45 s later ${found.join('; ')}`);
  return 'both alarms took effect';
});
