// Happens: the three coordinators lose both `map` and `groups/cluster`, while a store keeps calling them. They take its map, and set every replica aside (--only-restore skips this). Later one of them, again without both files, meets only empty seeds, which then get a restored cluster. It joins that with its old replicas.
// Should: their replicas of the map's group say which cluster they are of. So they come back with every write, and the old one stays out of the restored cluster.
const fs = require('fs');
const { check, defect, tmp, sleep, say, together, until, Cluster, THREE_NODES, write, read, must, show, request } = require('./lib');
const { command, urlOf } = require('./lib/backups');

const COUNTERS = 6;
const forget = node => ['map', 'groups/cluster'].forEach(file => fs.rmSync(`${node.data}/${file}`));
const addToAll = (node, by) => together(COUNTERS, i => must(write(node, `counter/n${i}/add`, { by })));
const readAll = node => together(COUNTERS, i => read(node, `counter/n${i}/get`, { seconds: 40 }));

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, a1: 'edge' }, { flags: ['--partitions', '1'], heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, b, c, a1 } = cluster, seeds = [a, b, c];
  await addToAll(a, 1);
  const backup = command('backup', `${tmp}/backup`, '--url', urlOf(a));
  if (await backup.ended !== 0) throw new Error(backup.lastLine);

  if (!process.argv.includes('--only-restore')) {
    say('the coordinators lose both files, and a store keeps running');
    await cluster.add('a2', 'store').start().ready();
    await Promise.all(seeds.map(node => node.kill()));
    for (const node of seeds) { forget(node); node.start(); }
    await sleep(10000);
    const answers = await readAll(a1);
    if (answers.some(answer => answer.body !== 1)) defect(`the coordinators lost both files, and the counters read ${answers.map(show).join(' ')}`);
  }
  await addToAll(a1, 1000);

  say('the cluster is lost. c comes back without both files, beside empty seeds');
  await Promise.all(cluster.nodes.map(node => node.kill()));
  const lostCluster = fs.readFileSync(`${c.data}/groups/cluster`);
  forget(c);
  for (const node of [a, b]) { node.wipe(); node.start({ flags: [...cluster.flags, '--await-restore'] }); }
  c.start();
  const refused = command('init', '--url', urlOf(a), '--patience', '60s');
  if (await refused.ended === 0 || !/c belongs to the cluster/.test(refused.output)) defect(`c is a seed and has its old replicas, yet init says: ${refused.lastLine}`);
  await sleep(3000);

  say('a and b found a new cluster with c1 in the place of c, which goes on running');
  c.roles = '';
  const c1 = cluster.add('c1', a.roles);
  for (const node of [a, b]) { await node.kill(); node.wipe(); }
  for (const node of [a, b, c1]) node.start({ flags: [...cluster.flags, '--await-restore'] });
  const init = command('init', '--url', urlOf(a), '--patience', '60s');
  if (await init.ended !== 0) throw new Error(init.lastLine);
  await until(60, async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text) && fs.existsSync(`${a.data}/map`), 'the new cluster');
  await sleep(10000);
  const hasJoined = fs.existsSync(`${c.data}/map`) && !fs.readFileSync(`${c.data}/groups/cluster`).equals(lostCluster);
  if (hasJoined && !fs.readdirSync(`${c.data}/groups`).some(name => name.startsWith('unclaimed'))) defect('c has joined the new cluster with its old replicas');
  return 'the coordinators kept their replicas, and the old one stayed out of the new cluster';
});
