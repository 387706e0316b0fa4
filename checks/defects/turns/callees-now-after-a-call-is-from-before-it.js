// Happens: with no fault and no other client, a callee that reads now() in a finally block around independent calls of 300 ms saves that they took 0 ms, or less. Each such call also aborts the whole transaction once.
// Should: now() after a call is from after it. (With --control it reads the clock after the call, but not in a finally block.)
const path = require('path');
const { check, defect, control, say, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const ROUNDS = 3, inFinally = !control;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(path.join(__dirname, 'types/Stall.java'))] });
  say(`as a root: ${await must(write(a, 'stall/root-timer/timeCalls', { calls: 3, millis: 300, inFinally }))} ms`);

  let wrong = 0;
  for (let round = 0; round < ROUNDS; round++) {
    await must(write(a, `stall/r${round}-shop/askToTimeCalls`, { calls: 3, millis: 300, inFinally }));
    const saved = await must(read(a, `stall/r${round}-timer/lines`));
    say(`as a callee: ${saved} ms`);
    wrong += saved.some(millis => millis < 290);
  }
  if (wrong) defect(`in ${wrong} of ${ROUNDS} rounds a call of 300 ms was saved as having taken no time`);
  return 'every call took its time';
});
