// After `restore` with neither --hold nor --replace, the backup's pending messages stay undelivered until somebody calls their sender.
// docs/backup.md says that they "are delivered", and the command says that only alarms and effects are held. --control gives --replace.
const { check, defect, control, Cluster, THREE_NODES, QUICK, DISTANT, jarOf, write, read, must, together, sleep, say, tmp, command, succeed, urlOf, awaitRestore } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { apps: [await jarOf('Payer.java')], flags: [...QUICK, ...DISTANT] }), { a, b, c } = cluster, PAYERS = 20;
  await must(write(c, 'payer/shop/pay', { to: 'supplier' }));
  let isOver = false;
  const load = together(PAYERS, async i => { while (!isOver) await must(write(b, `payer/p${i}/pay`, { to: 'shop' })); });
  await sleep(3000);
  await succeed(command('backup', `${tmp}/backup`, '--url', urlOf(a)));
  isOver = true;
  await load;

  await awaitRestore(cluster);
  say((await succeed(command('restore', `${tmp}/backup`, ...control ? ['--replace'] : [], '--url', urlOf(a)))).lastLine);
  await sleep(60000); // docs/messages.md allows an outbox 40 s
  const received = await must(read(a, 'payer/shop/received'));
  const sent = (await together(PAYERS, i => must(read(a, `payer/p${i}/sent`)))).reduce((sum, n) => sum + n);
  await sleep(5000);
  say(`sent ${sent}; received ${received} after 60 s, and ${await must(read(a, 'payer/shop/received'))} once the senders had been read`);
  if (received !== sent) defect(`60 s after the restore the shop has ${received} of the ${sent} payments that the backup's payers have sent`);
  return `all ${sent} payments have arrived`;
});
