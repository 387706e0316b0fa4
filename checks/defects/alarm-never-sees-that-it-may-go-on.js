// Happens: an alarm finds one account not ready, pays another, and throws so that it is tried again. Once the first is ready it would pay that one before it repeats the other call, so the run
// with fresh inputs is thrown away, and it fails for ever. So does one whose only earlier call was in `finally`. Should: it would repeat every applied call exactly, so it takes effect.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Payroll.java')] });
  const get = (name, what) => must(read(a, `payroll/${name}/${what}`)), found = [];
  await must(write(a, 'payroll/warm/runNow', { how: 'read-and-finally' }));

  await Promise.all(['those-that-are-ready', 'read-and-finally', ...control ? [] : ['clock-and-finally']].map(async how => {
    // The control has the second account wait, so that the new call comes last.
    const late = `${how}-${control ? 'bob' : 'ann'}`;
    await must(write(a, `payroll/${late}/setReady`, { to: false }));
    await must(write(a, `payroll/${how}/begin`, { how }));
    await sleep(2000);
    await must(write(a, `payroll/${late}/setReady`, { to: true }));
    say(`${how} has no more reason to throw`);
    const rang = await until(40, async () => await get(how, 'status') === 'done');
    const paid = [await get(`${how}-ann`, 'payments'), await get(`${how}-bob`, 'payments')];
    if (!rang || paid.some(count => count !== 1)) found.push(`${how} paid ${paid.join(' and ')} times, and ${rang ? 'took effect' : await get(how, 'lastFailure')}`);
  }));
  if (found.length) defect(`40 s after all was ready: ${found.join('; ')}`);
  return 'each alarm took effect, and paid each account once';
});
