// Happens: a stall has left a host a long tenancy. The host crashes, its shard's leader pauses for 0.7 s, and the leader then waits 5 s more for that host.
// Should: every disk is sound again and all replicas are up, so the objects are back within 10 s (P5).
const { check, defect, control, sleep, say } = require('./lib');
const { RTT, startCluster, faultyDisk, writeAll, Writers, observe, names } = require('./lib/outage');

const EVERY_ROLE = 'edge,host,store,coordinator';

check(async () => {
  const disks = { b: faultyDisk('b'), c: faultyDisk('c') };
  const { a, a1, b } = await startCluster({ a: 'edge,store,coordinator', a1: 'host', b: EVERY_ROLE, c: EVERY_ROLE }, { flags: ['--partitions', '3', ...RTT] }, node => disks[node.id]);
  await sleep(5000);
  await writeAll(a, 10, 10, i => `counter/a${i}/add`);
  const writers = Writers.probes(b, names(10, i => `counter/a${i}/add`));
  await sleep(3000);
  say(control ? 'the disks stay quick' : 'syncs on b and c take 3.2 s');
  for (const disk of Object.values(disks)) disk.set({ syncMs: control ? 0 : 3200 });
  await sleep(16000);
  for (const disk of Object.values(disks)) disk.set();
  await observe(8, { writers }, 4);

  say('the owner crashes');
  const crashed = Date.now();
  await a1.kill();
  await sleep(6500);
  say('the leader pauses for 0.7 s');
  a.child.kill('SIGSTOP');
  await sleep(700);
  a.child.kill('SIGCONT');
  await observe(12, { writers }, 6);
  const figures = `the objects were down for ${writers.longest(crashed)} s`;
  return writers.longest(crashed) > 10 ? defect(figures) : figures;
});
