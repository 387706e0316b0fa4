// Happens: an alarm reads a rate from another object, passes it in a call, and then throws for a few seconds. The answers to its reads are dropped, so once the rate has changed it gets key_reused
// for ever, although nothing has written to its object. Should: it is given the same answer to the read that it passed on, and takes effect.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Biller.java')] });
  const counts = name => must(read(a, `biller/${name}/counts`));
  await must(write(a, 'biller/x-mailer/setBroken', { to: true }));
  await must(write(a, 'biller/x/byAlarm', { how: 'rate' }));
  await until(30, async () => (await counts('x-account')).charges, 'the first attempt');
  await sleep(500);
  if (!control) await must(write(a, 'biller/x-rates/setRate', { to: 11 }));
  await must(write(a, 'biller/x-mailer/setBroken', { to: false }));

  say('the alarm has no more reason to throw');
  const rang = await until(45, async () => (await counts('x')).finished), { charges } = await counts('x-account');
  if (!rang) defect(`45 s later the alarm has not taken effect, although its call was applied ${charges} time: ${await must(read(a, 'biller/x/lastFailure'))}`);
  if (charges !== 1) defect(`the account was charged ${charges} times`);
  return 'the alarm took effect, and charged once';
});
