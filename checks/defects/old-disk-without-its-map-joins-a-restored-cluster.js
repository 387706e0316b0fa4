// Happens: a node of a lost cluster comes back after a restore, and its file `map` is damaged. That file was all that tied its folder to a cluster, so it takes the new cluster's map and runs the lost cluster's replicas as the new one's.
// Should: an old node is turned away, or at least its replicas are not used. (--control: its map is sound.)
const fs = require('fs');
const { check, defect, control, tmp, sleep, say, together, Cluster, THREE_NODES, write, read, must, show } = require('./lib');
const { command, urlOf, restore } = require('./lib/backups');

const COUNTERS = 12;
const addToAll = (nodes, by) => together(COUNTERS, i => must(write(nodes[i % nodes.length], `counter/n${i}/add`, { by })));

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--failure-timeout', '3s'], heap: '512m' }), { a, b, c } = cluster;
  await addToAll(cluster.nodes, 1);
  const backup = command('backup', `${tmp}/backup`, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);

  // The old cluster lives on for a while, with some restarts, and is then lost.
  for (const node of [a, b, a]) { await node.kill('SIGTERM'); await node.start().ready(); }
  for (let i = 0; i < 20; i++) await addToAll(cluster.nodes, 1000);
  await c.kill();
  fs.renameSync(c.data, `${tmp}/old-c`);
  fs.mkdirSync(c.data);
  await restore(cluster, `${tmp}/backup`);
  await addToAll(cluster.nodes, 10);
  say('restored, and every counter is at 11');

  if (!control) {
    const map = fs.readFileSync(`${tmp}/old-c/map`);
    map[map.length >> 1] ^= 1;
    fs.writeFileSync(`${tmp}/old-c/map`, map);
  }
  // The old machine comes back in the place of its namesake, before the groups which that one led have elected another leader.
  await sleep(5000);
  await c.kill();
  c.wipe();
  fs.renameSync(`${tmp}/old-c`, c.data);
  c.start();
  for (const end = Date.now() + 30000; Date.now() < end; await sleep(3000)) {
    const answers = await together(COUNTERS, i => read([a, b][i % 2], `counter/n${i}/get`, { seconds: 20 }));
    say(answers.map(show).join(' '));
    const wrong = answers.findIndex(answer => answer.status === 200 && answer.body !== 11);
    if (wrong >= 0) defect(`counter n${wrong} was acknowledged at 11 in the restored cluster, and reads ${answers[wrong].body}`);
  }
  return 'no counter read anything but 11';
});
