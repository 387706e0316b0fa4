// Happens: an application erases an object four times a second. Some purge is then always pending, and no transfer of shares is ever ordered, so a new store gets no old objects.
// Should: erasures and transfers take turns. With --control nothing is erased.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, request, must } = require('../lib');
const { command, urlOf } = require('../lib/backups');

const PATIENCE_S = 90;

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, a1: 'store' }, { flags: ['--partitions=1', '--warm-up=false', '--initial-stores=4'], heap: '512m' }), { a } = cluster;
  const [from, to] = (await must(cluster.admin('GET', 'shards'))).filter(it => it.kind === 'shard' && it.home === 'a').map(it => String(it.id));
  let erased = 0, round;
  if (!control) setInterval(async () => {
    round = (await request(a, 'POST', '/v1/admin/erasures', { body: JSON.stringify({ objects: [`counter/person-${erased++}`] }) })).body?.round ?? round;
  }, 250);
  await sleep(3000);
  const moving = command('move-shares', from, to, '0-63', '--url', urlOf(a));
  let status;
  moving.ended.then(it => status = it);
  await until(PATIENCE_S, () => status !== undefined);
  say(`${erased} erasures in ${round} rounds. move-shares says: ${moving.output}`);
  if (status !== 0) defect(`64 empty shares have not moved in ${PATIENCE_S} s`);
  return 'the shares moved';
});
