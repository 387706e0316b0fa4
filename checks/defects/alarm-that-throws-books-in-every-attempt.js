// Happens: an alarm calls a ledger that it chooses by the clock, ignores the result, and throws in its first four attempts. From the second on, each attempt books the fee in another ledger too.
// Should: a further attempt is given the first reading of the clock, and the fee is booked once. (With --control only the first attempt throws.)
const { check, defect, control, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const flags = ['--partitions', '1', '--config', `failures=${control ? 1 : 4}`];
  const { a } = await Cluster.start(THREE_NODES, { flags, heap: '512m', apps: [await jar('Meter.java')] });
  const second = () => Math.floor(Date.now() / 1000), began = second(), count = name => must(read(a, `meter/${name}/count`));
  await must(write(a, 'meter/x/begin'));
  if (!await until(60, async () => await count('x') === 1)) defect('the alarm has not taken effect');
  const booked = (await together(second() - began + 1, i => count(`ledger-${began + i}`))).reduce((sum, n) => sum + n);
  if (booked !== 1) defect(`one alarm took effect once, and booked its fee ${booked} times`);
  return 'the fee was booked once';
});
