// Happens: all nodes are lost within 2 s of a shard's new base, before its log has got as far. restore --at latest and export then fail for good, and --verify-only says that files are missing.
// Should: the archive is sound, and 'latest' is a moment that can be had. With --control the nodes are lost between two bases.
const fs = require('fs');
const { check, defect, control, say, sleep, THREE_NODES, Cluster, write, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, tryExport } = require('../lib/history');

check(async () => {
  // The short time only makes bases frequent. A busy shard writes one every 30 s with the default too.
  const cluster = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`, '--archive-keep=40s'], heap: '512m' });
  for (const node of cluster.nodes) await must(write(node, `counter/${node.id}/add`, { by: 1 }));
  for (const node of cluster.nodes) (async () => { for (; node.alive; await sleep(50)) await write(node, `counter/${node.id}/add`, { by: 1 }, { seconds: 2 }); })();

  const root = `${ARCHIVE}/${cluster.id}`, timeOf = name => name.slice(0, 26);
  const newest = folder => fs.readdirSync(folder, { recursive: true }).map(it => it.split('/').at(-1)).filter(it => /^\d{8}T\d{6}\./.test(it)).map(timeOf).sort().at(-1);
  const look = () => fs.readdirSync(root).filter(it => it.startsWith('shard-')).map(it => ({ shard: it, base: newest(`${root}/${it}/bases`), log: newest(`${root}/${it}/log`) }));
  const endsBetween = (shards, it) => { const end = shards.filter(other => other !== it).map(other => [other.log, other.base].sort()[1]).sort()[0]; return it.log < end && end < it.base; };
  const isDue = shards => control ? shards.every(it => it.log > it.base) : shards.some(it => endsBetween(shards, it));
  await sleep(6000);
  for (const end = Date.now() + 200000; !isDue(look()); await sleep(20)) if (Date.now() > end) throw new Error('no base came at the right time');
  await Promise.all(cluster.nodes.map(node => node.kill()));
  look().forEach(it => say(`${it.shard}: its last base is of ${it.base}, and its log ends at ${it.log}`));
  if (!isDue(look())) throw new Error('the nodes ended too late');

  const wrong = [];
  for (const flags of [['--at=latest', '--verify-only'], ['--verify-only']]) {
    const { status, lastLine } = await tenure('restore', ARCHIVE, ...flags);
    if (status !== 0) wrong.push(`${flags.join(' ')}: ${lastLine}`);
  }
  const { refusal } = await tryExport(ARCHIVE);
  if (refusal) wrong.push(refusal);
  for (const node of cluster.nodes) node.wipe();
  for (const node of cluster.nodes) node.start({ flags: [...FLAGS, '--await-restore'] });
  const restored = await tenure('restore', ARCHIVE, '--at=latest', '--replace', '--patience=90s', `--url=http://127.0.0.1:${cluster.a.http}`);
  if (restored.status !== 0) wrong.unshift(`the replacement cannot be filled: ${restored.lastLine}`);
  if (wrong.length) defect(wrong.join('; '));
  return 'the archive is sound, and its latest moment has filled a new cluster';
});
