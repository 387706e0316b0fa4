// Happens: one node of a cluster of a618a64b (OLD_TREE) gets this release. The feed on the other nodes then answers 409, "Begin again with an export", and `tenure changes` exits with 1.
// Should: "The archive goes on without a gap, and its cursors and earlier moments stay valid". With --control the node restarts on a618a64b.
const { check, defect, control, sleep, write, must, Copy } = require('./lib');
const { OLD, startOld, restartOn } = require('./lib/old');

check(async () => {
  const { a, c } = await startOld(), copy = new Copy();
  await must(write(a, 'register/r/set', { value: 'before' }));
  if (await copy.catchUp(c, '')) throw new Error('the feed does not work before the upgrade');
  await restartOn(control ? OLD : '.', a);
  await sleep(15000); // for it to lead its shard again
  await must(write(a, 'register/r/set', { value: 'during' }));
  const refusal = await copy.catchUp(c, '');
  if (refusal) defect(`the feed on a node that is not upgraded yet answers ${refusal.status}: ${refusal.body?.detail}`);
  return `the feed has gone on, with ${copy.textOf('register/r')}`;
});
