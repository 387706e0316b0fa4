// Happens: one-shot objects start an effect or send a message, and delete themselves. A deploy renames their class, and exits with 0. The effect never runs, and a rejected message
// reaches neither its hook nor the dead letters, while `status` says that nothing is wrong. Should: the deploy is refused, or the work goes on (promises 40, 42, 90). (--control keeps the name.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, jar, ownJar, write, read, must, tmp, run, urlOf, until, sleep } = require('./lib/commands');
const fs = require('fs');

check(async () => {
  // Until the file `gate` exists, the mail server and the message's receiver are slow.
  const gate = `${tmp}/gate`, source = fs.readFileSync(`${__dirname}/types/Jobs.java`, 'utf8');
  fs.writeFileSync(`${tmp}/Jobs.java`, control ? source : source.replace('class Job ', 'class Task '));
  const next = await jar(`${tmp}/Jobs.java`);
  const cluster = await Cluster.start(THREE_NODES, { apps: [await ownJar('Jobs.java', '.')], flags: [...QUICK, '--partitions=1', '--accept-unsigned-deploys', '--config', `gate=${gate}`] }), { a } = cluster;
  for (const call of ['job/receipt/mail', 'job/no-funds/pay']) await must(write(a, call));
  if ((await run('.', 'deploy', next, '--url', urlOf(a))).output.includes('lacks the types')) return 'the deploy is refused';
  await sleep(3000);
  fs.writeFileSync(gate, '');
  let seen;
  const isDone = await until(60, async () => {
    seen = { mails: fs.readFileSync(gate, 'utf8').trim(), refunds: await must(read(a, 'till/refunds/get')), deadLetters: (await must(cluster.admin('GET', 'dead-letters'))).objects.length };
    return Boolean(seen.mails) + seen.refunds + seen.deadLetters === 2;
  });
  await run('.', 'status', '--url', urlOf(a));
  if (!isDone) defect(`60 s later: ${JSON.stringify(seen)}`);
  return JSON.stringify(seen);
});
