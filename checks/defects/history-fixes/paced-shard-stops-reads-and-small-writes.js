// Happens: the archive's folder takes 1.5 MB/s, and eight clients write 8 MB a call to their own objects. Once the shard is paced, a tiny write to another object waits 20 s and more, and plain reads of an object that nobody writes get 503.
// Should: the bulk writers are slowed, and "a flood never stops other objects' writes for 10 s". Reads add nothing to the archive. With --control the folder is not slowed.
const { execFileSync } = require('child_process');
const { check, defect, control, sleep, tmp, jar, Cluster, THREE_NODES, write, must, request, ARCHIVE, FLAGS, together } = require('./lib');

check(async () => {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/slow.so`, `${__dirname}/lib/slow-place.c`, '-ldl']);
  const cluster = await Cluster.start({}, { flags: [...FLAGS, `--archive=${ARCHIVE}`], apps: [await jar('Depot.java')] });
  const env = control ? {} : { LD_PRELOAD: `${tmp}/slow.so`, SLOW_FOLDER: ARCHIVE, SLOW_KB: '1500' };
  await Promise.all(Object.entries(THREE_NODES).map(([id, roles]) => cluster.add(id, roles)).map(node => node.start({ env }).ready()));
  const { a } = cluster, began = Date.now(), goesOn = () => Date.now() < began + 100000;
  const small = name => write(a, `register/${name}/set`, { value: `${Date.now()}` }, { seconds: 80 });
  await must(small('written'));
  await must(small('read'));

  let calls = 0, longest = 0, refusedReads = 0;
  const repeat = async step => { for (; goesOn(); await sleep(200)) await step(Date.now()); };
  await Promise.all([
    repeat(async sent => { await small('written'); longest = Math.max(longest, Date.now() - sent); }),
    repeat(async () => { if ((await request(a, 'GET', '/v1/objects/register/read/get')).status !== 200) refusedReads++; }),
    together(8, lane => repeat(async () => {
      if (calls * 8 > 20 * (Date.now() - began) / 1000 || calls >= 70) return; // at most 20 MB/s, and 560 MB
      calls++;
      await write(a, `depot/files-${lane}/put`, { from: 0, count: 80, size: 100000 });
    }))]);
  const outcome = `beside ${calls} large writes, a tiny one waited up to ${(longest / 1000).toFixed(1)} s, and ${refusedReads} reads failed`;
  if (longest > 12000 || refusedReads > 1) defect(outcome);
  return outcome;
});
