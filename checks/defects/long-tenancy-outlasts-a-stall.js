// Happens: two disks are slow for a few seconds and recover; the owner then crashes, and its objects wait out a tenancy of 12 s.
// Should: every disk is sound again and two of three replicas are up, so the objects are back within 10 s (P5).
const { check, defect, control, sleep, say, THREE_NODES } = require('./lib');
const { RTT, startCluster, faultyDisk, writeAll, Writers, observe, names } = require('./lib/outage');
const fs = require('fs');

const SYNC_MS = Number(process.env.SYNC_MS ?? 3200), SLOW_SECONDS = Number(process.env.SLOW_SECONDS ?? 16);

check(async () => {
  const disks = { b: faultyDisk('b'), c: faultyDisk('c') };
  const { a, b } = await startCluster(THREE_NODES, { tree: process.env.TREE ?? '.', flags: ['--partitions', '3', ...RTT] }, node => disks[node.id]);
  await writeAll(a, 10, 10, i => `counter/a${i}/add`);
  const writers = Writers.probes(b, names(10, i => `counter/a${i}/add`));
  await sleep(4000);
  say(control ? 'the disks stay quick' : `syncs on b and c take ${SYNC_MS} ms`);
  for (const disk of Object.values(disks)) disk.set({ syncMs: control ? 0 : SYNC_MS });
  await observe(SLOW_SECONDS, { writers });
  say('the disks are quick');
  for (const disk of Object.values(disks)) disk.set();
  await observe(8, { writers }, 4);

  say('a crashes');
  const crashed = Date.now();
  await a.kill();
  await observe(18, { writers }, 6);
  for (const line of fs.readFileSync(`${a.data}.log`, 'utf8').split('\n')) if (/giving up|dropping/.test(line)) say(line);
  const figures = `8 s after the disks had recovered the owner crashed, and its objects were down for ${writers.longest(crashed)} s`;
  return writers.longest(crashed) > 10 ? defect(figures) : figures;
});
