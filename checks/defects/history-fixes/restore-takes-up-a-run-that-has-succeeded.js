// Happens: `restore --type` succeeds. A client writes one object as it was before, and the restore is undone as printed. Clients write on. The same command then "takes up" the first run, "which did not end", and prints that run's moment, which lacks the writes in between.
// Should: "Once a run has succeeded, the next is a restore of its own", and its moment has every write that it replaces. With --control that one write is left out.
const { check, defect, control, say, start, together, write, read, must, ARCHIVE, mustRun, at, moment } = require('./lib');

const OBJECTS = 300; // Only 16 are told that a run has ended.

check(async () => {
  const { a } = await start();
  const forAll = fn => together(20, async lane => { const found = []; for (let i = lane; i < OBJECTS; i += 20) found.push(await must(fn(`register/r${i}`))); return found; }).then(it => it.flat());
  const setAll = value => forAll(name => write(a, `${name}/set`, { value }));
  const restore = async time => (await mustRun('restore', ARCHIVE, `--at=${time}`, '--type=register', at(a))).output;
  const undoIn = output => /To undo this, restore --at (\S+)/.exec(output)[1];
  await setAll('old');
  const past = await moment();
  await setAll('new');
  const first = await restore(past);
  if (!control) await must(write(a, 'register/r299/set', { value: 'new' }));
  await restore(undoIn(first));
  await setAll('newest');
  const second = await restore(past);
  say(second.split('\n').slice(0, 8).join(' | '));
  await restore(undoIn(second));
  const lost = (await forAll(name => read(a, `${name}/get`))).filter(it => it !== 'newest').length;
  if (lost) defect(`nothing was written during the second run, and the moment that undoes it lacks the last write of ${lost} of ${OBJECTS} objects`);
  return 'the second run was one of its own';
});
