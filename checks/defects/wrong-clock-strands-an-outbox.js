// Happens: a node whose wall clock is a day ahead dies, and the effects and messages that its objects had pending wait for that day. With --behind, the survivors' clocks are behind instead.
// Should: another host takes them up within 30 s of the failover. Wall clocks matter only to keys and alarms.
const { execFileSync } = require('child_process'), fs = require('fs');
const { check, defect, control, tmp, sleep, until, say, Cluster, THREE_NODES, jar, request, write, read, must } = require('./lib');

const DAY_MS = 86400e3, behind = process.argv.includes('--behind');

check(async () => {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/clock.so`, `${__dirname}/lib/wall-clock.c`, '-ldl']);
  const setClock = (millis, flag) => fs.writeFileSync(`${tmp}/ahead`, new BigInt64Array([BigInt(millis)]), { flag });
  setClock(0, 'w');
  const { a, b, c } = await Cluster.start(THREE_NODES, { apps: [await jar('Errand.java')] });
  for (const node of behind ? [b, c] : [a]) {
    await node.kill('SIGTERM');
    await node.start({ env: { LD_PRELOAD: `${tmp}/clock.so`, AHEAD_FILE: `${tmp}/ahead` } }).ready();
  }
  await must(write(a, 'errand/worker/remind'));
  await until(60, async () => {
    await must(write(a, 'errand/worker/remind'));
    const { owner, shard } = await must(request(a, 'GET', '/v1/admin/objects/errand/worker'));
    return owner === 'a' && (await must(request(a, 'GET', '/v1/admin/shards'))).find(({ id }) => id === shard).leader === 'a';
  }, 'a to own the object and lead its shard');

  if (!control) setClock(behind ? -DAY_MS : DAY_MS, 'r+');
  await sleep(2000);
  await must(write(a, 'errand/worker/remind')); // any alarm in the shard would do
  await sleep(1000);
  await must(write(a, 'errand/worker/start', { tell: 'witness' }));
  say('an effect is acknowledged, and a is killed');
  await a.kill();

  const killed = Date.now(), isTold = async () => (await read(b, 'errand/witness/reports')).body === 1;
  if (await until(90, isTold)) return `the effect ended ${Math.round((Date.now() - killed) / 1000)} s after the crash`;
  await must(read(b, 'errand/worker/reports'));
  defect(`90 s after the crash the effect has not ended. A call to its object ${await until(20, isTold) ? 'then set it going' : 'did not help'}`);
});
