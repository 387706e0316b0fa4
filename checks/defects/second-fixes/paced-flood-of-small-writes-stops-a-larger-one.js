// Happens: the archive's folder takes 1.5 MB/s, and clients flood their own objects with writes of 30 KB. Once the shard is paced, another object's write of 200 KB, once a second, gets no turn for as long as the flood lasts.
// Should: it is slowed, since "a flood never stops other objects' writes for 10 s". (With --control the folder is not slowed.)
const { execFileSync } = require('child_process');
const { check, defect, control, say, sleep, tmp, jar, Cluster, THREE_NODES, SMALL, write, must, show, ARCHIVE, FLAGS, together } = require('./lib');

const TYPES = `import io.tenure.api.*;
  public final class Blob extends DurableObject {
    private final Cell<byte[]> bytes = cell("bytes", new byte[0]);
    public void note() { fill(30_000); }
    public void photo() { fill(200_000); }
    private void fill(int size) { var some = new byte[size]; new java.util.Random().nextBytes(some); bytes.set(some); }
  }`;

check(async () => {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/slow.so`, `${__dirname}/lib/slow-place.c`, '-ldl']);
  const cluster = await Cluster.start({}, { tree: SMALL.tree, flags: [...FLAGS, `--archive=${ARCHIVE}`], apps: [await jar(TYPES)] });
  const env = control ? {} : { LD_PRELOAD: `${tmp}/slow.so`, SLOW_FOLDER: ARCHIVE, SLOW_KB: '1500' };
  await Promise.all(Object.entries(THREE_NODES).map(([id, roles]) => cluster.add(id, roles)).map(node => node.start({ env }).ready()));
  const { a } = cluster, began = Date.now(), end = began + 70000;
  await must(write(a, 'blob/victim/photo'));
  let notes = 0, longest = 0;
  await Promise.all([
    (async () => {
      for (; Date.now() < end; await sleep(1000)) {
        const sent = Date.now(), answer = await write(a, 'blob/victim/photo', {}, { seconds: 80 }), millis = Date.now() - sent;
        longest = Math.max(longest, millis);
        if (millis > 3000) say(`a photo got ${show(answer)} after ${millis} ms`);
      }
    })(),
    together(16, async lane => {
      for (; Date.now() < end; await sleep(40)) notes += (await write(a, `blob/flood-${lane}/note`)).status === 200;
    })]);
  const outcome = `beside ${notes} small writes, a larger one waited up to ${(longest / 1000).toFixed(1)} s`;
  if (longest > 12000) defect(outcome);
  return outcome;
});
