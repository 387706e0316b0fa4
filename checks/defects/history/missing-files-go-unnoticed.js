// Happens: without the empty files that list a shard, or its folder too, an export succeeds and lacks its objects. A base that has lost a file is never replaced.
// Should: whatever is missing or damaged, an export or a check is right or refused. A running cluster closes the gap.
const fs = require('fs');
const { check, defect, tmp, until, together, THREE_NODES, Cluster, write, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, moment, tryExport, exportOf, filesIn } = require('../lib/history');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: FLAGS, heap: '512m' }), { nodes } = cluster, wrong = [];
  const writeAll = () => together(12, i => must(write(nodes[i % 3], `counter/${i}/add`, { by: 1 })));
  await writeAll();
  // An archive that begins later has bases with rows.
  for (const node of nodes) await node.kill();
  await Promise.all(nodes.map(node => node.start({ flags: [...FLAGS, `--archive=${ARCHIVE}`] }).ready()));
  await until(60, () => fs.existsSync(ARCHIVE) && filesIn(ARCHIVE).filter(it => /bases\/.*\d$/.test(it)).length >= 3, 'the bases');
  await writeAll();
  const time = await moment(), whole = await exportOf(ARCHIVE, `--at=${time}`), shard = await cluster.shardOf('counter/0');

  const frozen = `${tmp}/frozen`, harmed = `${tmp}/harmed`;
  for (const node of nodes) node.child.kill('SIGSTOP');
  fs.cpSync(ARCHIVE, frozen, { recursive: true });
  for (const node of nodes) node.child.kill('SIGCONT');
  const flip = file => { const bytes = fs.readFileSync(file); bytes[bytes.length >> 1] ^= 1; fs.writeFileSync(file, bytes); };
  const harms = [[`shards/${shard}(-|$)`, fs.rmSync], [`shards?[/-]${shard}(-|/|$)`, fs.rmSync], [`shard-${shard}/`, fs.rmSync], [`shard-${shard}/rows/`, flip],
    [`shard-${shard}/bases/`, flip], [`shard-${shard}/log/`, flip], [`shard-${shard}/log/`, file => fs.truncateSync(file)]];
  for (const [pattern, harm] of harms) {
    fs.rmSync(harmed, { recursive: true, force: true });
    fs.cpSync(frozen, harmed, { recursive: true });
    filesIn(harmed).filter(it => new RegExp(pattern).test(it)).forEach(it => harm(it));
    const [{ copy, refusal }, verified] = await Promise.all([tryExport(harmed, `--at=${time}`), tenure('restore', harmed, '--verify-only')]);
    if (copy?.differences(whole).length) wrong.push(`after harm to ${pattern}, an export has ${copy.objects.size} of ${whole.objects.size} objects`);
    if ((refusal || copy.differences(whole).length) && verified.status === 0) wrong.push(`after harm to ${pattern}, --verify-only calls it sound`);
  }

  filesIn(ARCHIVE).filter(it => it.includes(`shard-${shard}/rows/`)).forEach(it => fs.rmSync(it));
  await writeAll();
  await until(70, () => filesIn(ARCHIVE).some(it => it.includes(`shard-${shard}/rows/`)));
  const { refusal } = await until(15, async () => (await tryExport(ARCHIVE)).copy) ?? await tryExport(ARCHIVE);
  if (refusal) wrong.push(`85 s after a base's rows were deleted, the present still cannot be had: ${refusal}`);
  if (wrong.length) defect(wrong.join('; '));
  return 'every harm was noticed, and the lost base was replaced';
});
