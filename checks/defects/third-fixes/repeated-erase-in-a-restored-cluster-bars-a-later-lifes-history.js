// Happens: a name is erased to the end, used afresh, backed up and restored into a new cluster. There the same `erase --id` is run again, and rightly keeps the new state. But no earlier moment of that state can be restored any more: `restore --type` passes over the object and exits with 0, and `--object` says that it "has been erased since then".
// Should: one command erases once, and a later write "can be restored to moments after the erasure is done" (docs/jurisdictions.md). With --control the command is repeated in the cluster that first ran it.
const { check, defect, control, tmp, sleep, write, read, must, ARCHIVE, tenure, mustRun, moment, at, jar, start } = require('./kit');
const { restore } = require('../lib/backups');

check(async () => {
  const cluster = await start({ apps: [await jar('Till.java')] }), { a } = cluster;
  const counts = async () => [await must(read(a, 'till/ann/count')), await must(read(a, 'till/bob/count'))].join();
  const addToBoth = async () => { for (const name of ['ann', 'bob']) await must(write(a, `till/${name}/add`)); };
  await must(write(a, 'till/ann/add'));
  await mustRun('erase', 'till/ann', '--id=request-17', at(a));
  await addToBoth();
  if (!control) {
    await mustRun('backup', `${tmp}/backup`, at(a));
    await restore(cluster, `${tmp}/backup`);
    for (const node of cluster.nodes) await node.ready();
  }
  await addToBoth();
  await sleep(6000);
  const time = await moment();
  await addToBoth();
  await mustRun('erase', 'till/ann', '--id=request-17', at(a));
  if (await counts() !== '3,3') throw new Error(`the counts are ${await counts()}`);

  const ofType = await tenure('restore', ARCHIVE, `--at=${time}`, '--type=till', at(a)), after = await counts();
  if (after === '2,2') return 'both objects are set back';
  const named = await tenure('restore', ARCHIVE, `--at=${time}`, '--object=till/ann', at(a));
  defect(`the counts were 2,2 at the moment, and are ${after} after restore --type, which exits with ${ofType.status}: ${ofType.output} With --object: ${named.lastLine}`);
}, 400);
