// Happens: a turn loops over a Set, and has a callee make one independent call for each member. Its node is killed. The retry under the same key makes the same calls, in another JVM's order, and they apply twice.
// Should: "an independent call is applied at most once however often its turn is retried", as on ac941e04 (--old). (With --control no node is killed.)
const path = require('path');
const { check, defect, control, until, say, Cluster, THREE_NODES, jar, write, read, must, newKey } = require('./lib');

const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.';
const ROUNDS = 2, people = ['ann', 'bob', 'cyd', 'dan', 'eve', 'fay'];

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar(path.join(__dirname, 'types/Payroll.java'), tree)] }), { a, b } = cluster;
  await must(write(b, 'payroll/warm-firm/payAll', { people }));

  let wrong = 0;
  for (let round = 0; round < ROUNDS; round++) {
    const firm = `payroll/r${round}-firm`, key = newKey(), paid = () => must(read(a, `payroll/r${round}-bank/lines`));
    const first = write(b, `${firm}/payAll`, { people }, { key, seconds: 10 });
    await until(20, async () => (await paid()).length === people.length, 'the payments');
    if (!control) await b.kill();
    await must(write(a, `${firm}/payAll`, { people }, { key }));
    await first;
    const payments = await paid();
    say(`${payments.length} payments: ${payments}`);
    wrong += payments.length !== people.length;
    if (!control && round + 1 < ROUNDS) await b.start().ready();
  }
  if (wrong) defect(`in ${wrong} of ${ROUNDS} rounds one request under one key paid people twice`);
  return 'everybody was paid once';
});
