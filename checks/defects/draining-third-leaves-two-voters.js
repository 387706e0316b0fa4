// Happens: a1 and b1 are the only voters. c1 drains, its seats go to c2, and c2 dies. c1 runs again, but hears from no leader, so it reports that it is stuck. For that reason it never gets its seats back, and the groups keep two voters.
// Should: once c2 counts as gone, c1 votes again, so that a1 may be lost. That works if c1 starts only then, and has not yet had time to be stuck (--control).
const { check, defect, control, say, sleep, until, Cluster, STORES_APART, write, must, show, request } = require('./lib');
const { outvoted, groupsAt } = require('./lib/voters');

const REPAIR_AFTER_S = 40;

check(async () => {
  const flags = ['--partitions', '1', '--shrink-after', '5s', '--repair-after', `${REPAIR_AFTER_S}s`];
  const cluster = await Cluster.start(STORES_APART, { flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, a1, c1 } = cluster;
  await must(write(a, 'counter/x/add', { by: 1 }));
  await c1.kill();
  await outvoted(c1, a, 40);

  say('c2 joins and dies, and c1 is drained');
  const c2 = cluster.add('c2', 'store').start();
  await until(40, async () => (await cluster.admin('GET', 'status')).text.includes('"c2"'), 'c2 to join');
  await c2.kill();
  await must(cluster.admin('POST', 'nodes/c1/drain'));
  await until(10, async () => (await groupsAt(a)).some(group => group.leaving === 'c1' && group.onlyVoters), 'a move to c2');
  if (!control) c1.start();
  await sleep(REPAIR_AFTER_S * 1000);
  if (control) c1.start();

  const shrunk = async () => (await groupsAt(a)).filter(group => group.onlyVoters).map(group => group.id);
  if (await until(40, async () => !(await shrunk()).length)) return 'every group has three voters again';
  const groups = await shrunk();
  say(`c1: ${(await request(c1, 'GET', '/readyz')).text.trim()}`);
  await a1.kill();
  const answer = await write(a, 'counter/y/add', { by: 1 }, { seconds: 20 });
  defect(`groups ${groups} keep two voters although c1 runs. Once a1 is lost, a write gets ${show(answer)}`);
});
