// Happens: one node of a cluster of a618a64b (OLD_TREE) runs this release for some seconds, and goes back. That release can then neither export nor restore the present, and its erasures do not end.
// Should: "Until the last node has the new release, any node can be started on 0.4.0 again", with its history whole. With --control the node only restarts on a618a64b.
const { check, defect, control, sleep, tmp, write, must, moment, at, ARCHIVE } = require('./lib');
const { OLD, startOld, restartOn, old } = require('./lib/old');

check(async () => {
  const { a } = await startOld(), set = (name, value) => must(write(a, `register/${name}/set`, { value }));
  await set('r', 'before');
  await restartOn(control ? OLD : '.', a);
  await sleep(15000); // for it to lead its shard again
  await set('r', 'during');
  await sleep(3000);
  await restartOn(OLD, a);
  await sleep(35000); // for the leaders to look whether a new base is due
  await set('r', 'after');
  await set('person', 'to be erased');
  const then = `--at=${await moment()}`, failed = [];
  await old('status', at(a)).then(({ status, output }) => console.log(`status exits with ${status}: ${output.split('NODE')[0].replace(/\s+/g, ' ')}`));
  for (const args of [['export', ARCHIVE, `${tmp}/out`], ['restore', ARCHIVE, then, '--object=register/r', '--as=register/then', at(a)], ['erase', 'register/person', at(a)]]) {
    if ((await old(...args)).status !== 0) failed.push(args[0]);
  }
  if (failed.length) defect(`all nodes run a618a64b again, and its ${failed.join(', ')} fail`);
  return 'its export, restore and erase work';
}, 400);
