// Happens: nodes are started with --await-restore, and a jurisdiction is declared first, without init. The command prints nothing and does not end, since nothing has founded the cluster.
// Should: it says that init is missing. After init it ends with 0, and the objects of an older backup go straight inside.
const path = require('path');
const { check, defect, say, until, tmp, Cluster, THREE_NODES, request, write, read, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { search, listed } = require('../lib/search');

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, d: 'edge,host,store' }, { flags: ['--partitions=1', '--warm-up=false', '--initial-stores=4'], heap: '512m' }), { a } = cluster;
  const place = path.join(tmp, 'backup');
  const run = async (seconds, ...args) => {
    const running = command(...args, '--url', urlOf(a));
    running.ended.then(status => running.status = status);
    await until(seconds, () => running.status !== undefined);
    say(`${args[0]}: ${running.status ?? 'still running'}: ${running.output}`);
    return running.status === 0;
  };
  await must(write(a, 'register/eu%2Fann/set', { value: 'SECRET' }));
  if (!await run(60, 'backup', place)) throw new Error('no backup');
  for (const node of cluster.nodes) { await node.kill(); node.wipe(); }
  for (const node of cluster.nodes) node.start({ flags: [...cluster.flags, '--await-restore'] });
  await until(90, async () => /restore/.test((await request(a, 'GET', '/readyz', { timeout: 2000 })).text), 'the new cluster');

  const declare = ['jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/'], early = command(...declare, '--url', urlOf(a));
  if (!await until(20, () => /init/.test(early.output))) defect(`in 20 s the command has not said that init is missing: ${early.output}`);
  await run(30, 'init');
  if (!await run(60, ...declare)) defect('the jurisdiction could not be declared in 60 s');
  if (!await run(90, 'restore', place, '--replace')) defect('the restore failed');
  const value = await must(read(a, 'register/eu%2Fann/get')), outside = search(/SECRET/g, [a]);
  if (value !== 'SECRET' || outside.size) defect(`the object has ${value}. Outside: ${listed(outside)}`);
  return 'the object went straight inside';
});
