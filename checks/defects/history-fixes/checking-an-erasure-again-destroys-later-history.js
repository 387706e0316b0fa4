// Happens: an erasure has ended with 0. The name is written afresh, and moves to another shard. `erase --id` with the same id then removes the history since that move: no export, and no restore of the object, its type or the cluster, works for those moments, for good.
// Should: a repeat with the id "checks again without a new erasure", and moments after the erasure stay. With --control the object does not move.
const { check, defect, control, sleep, until, start, write, must, request, ARCHIVE, mustRun, at, moment, tryExport, exportOf } = require('./lib');

check(async () => {
  const cluster = await start(), { a } = cluster, erase = () => mustRun('erase', 'register/x', '--id=ticket-17', at(a));
  await must(write(a, 'register/x/set', { value: 'first life' }));
  await erase();
  await must(write(a, 'register/x/set', { value: 'second life' }));
  const shard = await cluster.shardOf('register/x');
  if (!control) {
    await must(request(a, 'POST', '/v1/admin/objects/register/x/move', { body: '{"home":"b"}' }));
    await until(30, async () => await cluster.shardOf('register/x') !== shard, 'the move');
  }
  await must(write(a, 'register/x/set', { value: 'later' }));
  await must(write(a, 'register/bystander/set', { value: 'wanted' }));
  await sleep(2000);
  const then = `--at=${await moment()}`;
  await exportOf(ARCHIVE, then);
  await erase();
  const { refusal } = await tryExport(ARCHIVE, then);
  if (refusal) defect(`a moment long after the erasure could be exported before the repeat, and now gets: ${refusal}`);
  return 'the moment is still there';
});
