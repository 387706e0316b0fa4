// Happens: with no fault, an alarm's turn charges a bill independently and then gives way to an older turn. That adds a later bill, and sets the alarm to the time that it already has. The alarm starts afresh under another key, and charges the bill again.
// Should: the alarm never threw and took effect once, so its independent call applies once. (With --control the older turn wins too, but does not set the alarm.)
const path = require('path');
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Biller.java'))] });
  let doubled = 0;
  for (const round of [1, 2, 3]) {
    const lines = role => must(read(a, `biller/r${round}-${role}/lines`));
    for (const role of ['biller', 'bank', 'mail', 'desk', 'clerk']) await must(write(a, `biller/r${round}-${role}/touch`));
    await must(write(a, `biller/r${round}-biller/add`, { bill: 'bill 1', inMillis: 1500 }));
    await must(write(a, `biller/r${round}-clerk/visit`, { addsBill: !control }));
    await until(40, async () => (await lines('biller')).length, 'the alarm');
    const charges = await lines('bank');
    say(`the alarm billed: ${await lines('biller')}; the bank: ${charges.join(', ')}`);
    doubled += charges.length > 1;
  }
  if (doubled) defect(`in ${doubled} of 3 rounds one alarm charged its bill twice`);
  return 'each bill was charged once';
});
