// A host crashes while its shard's leading store pauses for 0.6 s again and again. Each pause renews the dead host's grace, so its objects stay down for as long as that goes on.
// They should take writes within 10 s, since all three replicas and two hosts reach each other, and the shard commits all the time.
// With --control the pauses last 0.3 s, and take the same part of the time. OFF and ON (in ms) vary them.
const { check, defect, control, sleep, STORES_APART } = require('../lib');
const { RTT, Line, startCluster, Writers, observe, names } = require('../lib/outage');

const OFF = Number(process.env.OFF ?? 600) / (control ? 2 : 1), ON = Number(process.env.ON ?? 800) / (control ? 2 : 1);

check(async () => {
  const { a, a1, b } = await startCluster(STORES_APART, { flags: ['--partitions', '2', '--warm-up=false', ...RTT], heap: '500m' });
  const calls = names(5, i => `counter/a${i}/add`);
  for (const call of calls) if ((await new Line(b).post(call, '{"by":1}', undefined, 'a')).status !== 200) throw new Error('a first write failed');
  const writers = Writers.probes(b, calls);
  await observe(10, { 'no fault': writers }, 10);

  let isPausing = true;
  const pauses = (async () => {
    for (; isPausing; await sleep(ON)) { a1.child.kill('SIGSTOP'); await sleep(OFF); a1.child.kill('SIGCONT'); }
  })();
  await observe(10, { 'the store pauses': writers }, 10);

  await a.kill();
  const since = Date.now();
  await observe(60, { 'the host is dead too': writers }, 10);
  const longest = writers.longest(since);
  isPausing = false;
  await pauses;
  await observe(10, { 'the pauses are over': writers }, 10);
  const figures = `after the host's crash, with pauses of ${OFF} ms and ${ON} ms between them, a write waited ${longest} s`;
  if (longest > 10) defect(figures);
  return figures;
});
