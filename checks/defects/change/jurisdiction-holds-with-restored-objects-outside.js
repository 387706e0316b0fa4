// Happens: a restore is cut short, a jurisdiction is declared, and the restore is run again. `jurisdiction add` and `status` then say that it holds, while its objects are stored, run and backed up outside, for good.
// Should: they are brought in, or the declaration is refused until the restore is over. With --control it is declared before the first restore.
const { check, defect, control, say, sleep, until, together, tmp, children, Cluster, THREE_NODES, write, read, request, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');
const { QUICK, operate, mustOperate } = require('./lib/operate');

const NAMES = Array.from({ length: 30 }, (_, i) => `counter/eu%2F${i}`), DECLARE = ['jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/'];

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, d: 'edge,host,store' }, { flags: QUICK }), { a, nodes } = cluster, place = `${tmp}/monday`;
  await together(NAMES.length, i => must(write(a, `${NAMES[i]}/add`, { by: 100 })));
  await mustOperate(a, ['backup', place]);
  for (const node of nodes) {
    await node.kill();
    node.wipe();
  }
  for (const node of nodes) node.start({ flags: [...QUICK, '--await-restore'] });
  await until(90, async () => (await together(nodes.length, i => request(nodes[i], 'GET', '/readyz'))).every(it => /restore/.test(it.text)), 'the new cluster');
  await mustOperate(a, ['init']);
  await until(60, async () => (await cluster.admin('GET', 'status')).body?.groups?.filter(it => it.kind === 'shard' && it.founded).length === 4, 'the shards');

  if (control) await mustOperate(a, DECLARE);
  const first = command('restore', place, '--replace', '--url', urlOf(a)), child = children.at(-1);
  child.stdout.on('data', () => first.output.includes('goes to region') && child.kill('SIGKILL'));
  await first.ended;
  await sleep(1000);
  if (!/restore/.test((await request(a, 'GET', '/readyz')).text)) throw new Error('the first restore has ended');
  say((await operate(a, DECLARE)).lastLine);
  await sleep(10000);
  await mustOperate(a, ['restore', place, '--replace']);
  const holds = await mustOperate(a, DECLARE);

  await together(NAMES.length, i => must(write(cluster.b, `${NAMES[i]}/add`, { by: 1 })));
  const { groups } = await must(cluster.admin('GET', 'status'));
  const places = await together(NAMES.length, i => must(cluster.admin('GET', `objects/${NAMES[i]}`)));
  const outside = places.filter(it => !groups.find(group => group.id === it.shard).jurisdiction);
  if (outside.length) defect(`"${holds.lastLine}" Yet ${outside.length} of ${NAMES.length} lie outside`);
  if ((await together(NAMES.length, i => must(read(a, `${NAMES[i]}/get`)))).some(it => it !== 101)) defect('an object has lost its state');
  return 'all objects lie inside';
});
