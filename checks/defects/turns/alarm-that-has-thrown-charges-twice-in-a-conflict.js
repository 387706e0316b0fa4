// Happens: an alarm throws once, before it charges. Its next attempt meets a conflict, and the one independent call of its callee, which passes now(), is applied twice.
// Should: after a conflict "its code notices nothing", so the call is applied once. (With --control the alarm does not throw first, and meets the same conflict.)
const path = require('path');
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const ROUNDS = 3;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Stall.java'))] });
  await must(write(a, 'stall/warm-depot/restock', { millis: 0 }));

  let wrong = 0;
  for (let round = 0; round < ROUNDS; round++) {
    if (control) await must(write(a, `stall/r${round}-attempts/next`));
    const older = must(write(a, `stall/r${round}-depot/restock`, { millis: 3500 }));
    await sleep(400);
    await must(write(a, `stall/r${round}-shop/plan`, { job: 'sell' }));
    await older;
    await until(30, async () => (await must(read(a, `stall/r${round}-shop/lines`))).length, 'the alarm');
    const charges = await must(read(a, `stall/r${round}-audit/lines`)), attempts = await must(read(a, `stall/r${round}-attempts/count`));
    say(`${charges.length} applied: ${charges.join(', ')}`);
    if (attempts !== 2) throw new Error('the alarm has thrown more often than planned');
    wrong += charges.length !== 1;
  }
  if (wrong) defect(`in ${wrong} of ${ROUNDS} rounds one attempt of an alarm had its one independent call applied twice`);
  return 'each independent call was applied once';
});
