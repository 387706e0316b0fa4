// A keyed write is acknowledged, its object is erased, and a jurisdiction is declared over the name. In a cluster that is restored from a later backup, the retry applies again, and the erased text is back.
// The retry should get key_expired, as it does in the old cluster, and with --control (no declaration). --archive restores the archive's latest moment in place of a backup.
const { check, defect, control, tmp, say, sleep, until, together, request, write, read, must, newKey, show, Cluster, THREE_NODES } = require('../lib');
const { command, urlOf } = require('../lib/backups');

const fromArchive = process.argv.includes('--archive'), ROOM = 'chat/eu%2Fann', POST = { text: 'my private address' };
const QUICK = ['--partitions=1', '--warm-up=false'];

check(async () => {
  const flags = fromArchive ? [...QUICK, `--archive=${tmp}/saved`, `--archive-of=eu=${tmp}/saved-eu`] : QUICK;
  const cluster = await Cluster.start(THREE_NODES, { flags, heap: '512m' }), { a } = cluster;
  const run = async (...args) => {
    const running = command(...args, '--url', urlOf(a));
    if (await running.ended !== 0) throw new Error(`${args[0]}: ${running.lastLine}`);
    say(`${args[0]}: ${running.lastLine.slice(0, 100)}`);
  };
  const declare = () => control || run('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/');
  const places = [`${tmp}/saved`, ...control ? [] : [`--place-of=eu=${tmp}/saved-eu`]], key = newKey(), began = Date.now();

  await must(write(a, `${ROOM}/post`, POST, { key }));
  await run('erase', 'chat/eu/ann');
  await declare();
  const before = await write(a, `${ROOM}/post`, POST, { key });
  if (before.body?.code !== 'key_expired') throw new Error(`even the old cluster answers the retry with ${show(before)}`);
  say(`in the old cluster the retry gets ${show(before)}`);
  await (fromArchive ? sleep(8000) : run('backup', ...places));

  await together(3, async i => { await cluster.nodes[i].kill(); cluster.nodes[i].wipe(); });
  for (const node of cluster.nodes) node.start({ flags: [...QUICK, '--await-restore'] });
  await until(120, async () => (await request(a, 'POST', '/v1/admin/init')).body?.cluster, 'the new cluster');
  await declare();
  await run('restore', ...places, '--replace', ...fromArchive ? ['--at=latest'] : []);
  if ((await must(read(a, `${ROOM}/history`))).length) throw new Error('the restored room is not empty');

  const retry = await write(a, `${ROOM}/post`, POST, { key }), history = await must(read(a, `${ROOM}/history`));
  if (history.length) defect(`${Math.round((Date.now() - began) / 1000)} s after it was first acknowledged, the retry got ${show(retry)}, and the erased room has ${JSON.stringify(history)}`);
  return `the retry got ${show(retry)}, and the room is empty`;
}, 500);
