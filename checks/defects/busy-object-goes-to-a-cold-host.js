// Happens: objects that are in use go to a host that has just started and is short of cores, as in a rolling restart, and their writes wait over 10 s.
// Should: another host is warm and idle, so no write waits more than 10 s (P5).
const { check, defect, control, sleep, say } = require('./lib');
const { RTT, confine, crowd, startCluster, writeAll, Writers, observe, names } = require('./lib/outage');

const EVERY_ROLE = 'edge,host,store,coordinator', OBJECTS = 2000;

check(async () => {
  const { a, a1, b, c } = await startCluster({ a: 'edge,store,coordinator', a1: 'host', b: EVERY_ROLE, c: EVERY_ROLE }, { flags: ['--partitions', '3', ...RTT] });
  await writeAll(a, OBJECTS, 200, i => `counter/a${i}/add`);
  await a1.kill('SIGTERM');
  const busy = Writers.probes(a, names(50, () => 'counter/a0/add'));
  const rest = Writers.load(a, 1000, 1000, i => `counter/a${1 + i % (OBJECTS - 1)}/add`);
  for (const other of [a, b, c, process.pid]) confine(other, [1, 2]);
  await sleep(3000);

  say('the home host starts again, and gets a small share of one core');
  await a1.start().ready();
  const since = Date.now();
  confine(a1, [0]);
  for (let i = 0; i < (control ? 0 : 50); i++) crowd(0);
  await observe(45, { busy, rest });
  const figures = `a write to the busy object waited ${busy.longest(since)} s, and one to another ${rest.longest(since)} s`;
  return Math.max(busy.longest(since), rest.longest(since)) > 10 ? defect(figures) : figures;
});
