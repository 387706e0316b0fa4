// Happens: one alarm waits for a callee for 10 s, and so holds its object's writes back. Another alarm, which calls nobody and never throws, is charged a failure each time that it is held back.
// Its first run has attempt() of 4 or more, so it gives up without having tried. Should: only a run that fails counts as an attempt.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Booker.java')] });
  await must(write(a, 'booker/x-mailer/setBroken', { to: !control }));
  await must(write(a, 'booker/x/invoiceAndRemind'));
  await sleep(11000);
  await must(write(a, 'booker/x-mailer/setBroken', { to: false }));
  say('the mailer works');

  const reminder = await until(60, () => must(read(a, 'booker/x/reminder')), 'the reminder');
  say('the reminder has rung');
  if (reminder !== 'sent') defect(`in the first run of an alarm that has never failed, it has ${reminder}`);
  return 'the reminder was sent';
});
