// Happens: with no fault and no other client, a callee makes 80 instant independent calls, and reads now() in a finally block around each. Each call aborts the transaction once, so it makes over 3,000, and the request times out for 30 s.
// Should: it takes a few seconds. (With --control it reads the clock outside the finally block. With --old the same code runs on ac941e04.)
const path = require('path');
const { check, defect, control, say, Cluster, THREE_NODES, jar, write, must, show } = require('./lib');

const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.';

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { tree, apps: [await jar(path.join(__dirname, 'types/Stall.java'), tree)] });
  for (let i = 0; i < 3; i++) await must(write(a, `stall/warm${i}-shop/askToTimeCalls`, { calls: 10, millis: 0, inFinally: false }));
  for (const calls of [30, 80]) {
    const began = Date.now(), answer = await write(a, `stall/n${calls}-shop/askToTimeCalls`, { calls, millis: 0, inFinally: !control });
    say(`${calls} calls: ${answer.status === 200 ? 200 : show(answer)} after ${Date.now() - began} ms`);
    if (answer.status === 200) continue;
    say(`a plain write of the same object: ${show(await write(a, `stall/n${calls}-shop/next`, {}, { seconds: 12 }))}`);
    defect(`a turn with ${calls} instant calls had no answer after 30 s of retries`);
  }
  return 'both turns were answered';
});
