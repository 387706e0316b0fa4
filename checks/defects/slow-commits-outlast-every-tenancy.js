// Happens: the owner's node crashes while one survivor's disk takes 1.5 s for a sync; every renewal commits after its tenancy has run out, and no write is ever taken.
// Should: two of three replicas are up and connected, so the objects come back, and no write then waits more than 10 s.
const { check, defect, sleep, say, THREE_NODES } = require('./lib');
const { RTT, startCluster, faultyDisk, writeAll, Writers, observe, names } = require('./lib/outage');

check(async () => {
  const disk = faultyDisk('c');
  const { a, b } = await startCluster(THREE_NODES, { flags: ['--partitions', '3', ...RTT] }, node => node.id === 'c' ? disk : {});
  for (const home of [a, b]) await writeAll(home, 10, 10, i => `counter/${home.id}${i}/add`);
  const [lost, others] = ['a', 'b'].map(home => Writers.probes(b, names(10, i => `counter/${home}${i}/add`)));
  const probes = { "a's objects": lost, "b's objects": others };
  await sleep(5000);
  disk.set({ syncMs: 1500 });
  await sleep(3000);

  say('a crashes');
  const crashed = Date.now();
  await a.kill();
  await observe(30, probes, 10);
  const back = Date.now();
  await observe(20, probes, 10);
  say('the disk is quick again');
  disk.set();
  await observe(30, probes, 10);
  const later = Math.max(lost.longest(back), others.longest(back));
  const figures = `the lost objects were down for ${lost.longest(crashed)} s, and the others for ${others.longest(crashed)} s; after 30 s the longest wait was ${later} s`;
  return later > 10 ? defect(figures) : figures;
});
