// Happens: a name is erased, and written again while the command runs. The feed then says that those writes are deleted and purged, although the object has them.
// Should: the feed, replayed, gives the final state, and has nothing from before the erasure.
const { check, defect, sleep, THREE_NODES, Cluster, write, must } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, exportOf, at } = require('../lib/history');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], heap: '512m' });
  await must(write(a, 'board/ann/put', { id: 'old', shape: 'ERASED' }));
  const copy = await exportOf(ARCHIVE);
  let isLoaded = true;
  const load = (async () => { for (let n = 0; isLoaded; n++, await sleep(100)) await must(write(a, 'board/ann/put', { id: `s${n}`, shape: n })); })();
  await mustRun('erase', 'board/ann', at(a));
  isLoaded = false;
  await load;
  const stop = await copy.catchUp(a);
  if (stop) defect(`the feed ends with ${stop.text}`);
  const now = await exportOf(ARCHIVE), sizeIn = it => it.objects.get('board/ann')?.rows.size;
  if (copy.differences(now).length) defect(`the board has ${sizeIn(now)} entries, and a copy that follows the feed ${sizeIn(copy)}`);
  if (JSON.stringify([copy.textOf('board/ann'), copy.lines]).includes('ERASED')) defect('the copy still has the erased shape');
  return `the copy has all ${sizeIn(now)} entries`;
});
