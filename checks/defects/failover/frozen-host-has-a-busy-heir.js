// Happens: one of a region's two hosts freezes with 20,000 active objects, and with it the store that leads its shard. The other host is short of cores.
// Should: every lost object acknowledges a write within 10 s (P5). It prints how quickly they came back, so that builds can be compared: run it from each one's folder.
// With --control the heir has its core to itself. It needs five cores.
const { check, defect, control, sleep, say } = require('../lib');
const { RTT, confine, crowd, startCluster, Line, writeAll, Writers, names } = require('../lib/outage');

const OBJECTS = 40000, RATE = 5000, EVERY_ROLE = 'edge,host,store,coordinator';

check(async () => {
  const layout = { a: EVERY_ROLE, b: 'edge,coordinator', b1: 'host,store', b2: 'host,store', c: EVERY_ROLE };
  const { a, b, b1, b2, c } = await startCluster(layout, { flags: ['--partitions', '3', ...RTT], heap: '1500m' });
  const name = i => `counter/b${i * 7 % OBJECTS}/add`;
  for (let round = 0; round < 2; round++) await writeAll(b, OBJECTS, 2000, name);
  const lost = [];
  let next = 0;
  await Promise.all(names(1000, () => new Line(b)).map(async line => {
    while (next < OBJECTS) {
      const call = name(next++), { head } = await line.insist(call, '{"by":1}');
      if (/tenure-owner: b2/i.test(head)) lost.push(call);
    }
    line.tcp.resetAndDestroy();
  }));
  if (lost.length < OBJECTS / 4) throw new Error(`b2 runs only ${lost.length} objects`);
  const load = Writers.load(b, RATE, 4000, name), lines = names(10000, () => new Line(b));
  for (const other of [a, b, b2, c, process.pid]) confine(other, [1, 2, 3, 4]);
  confine(b1, [0]);
  if (!control) crowd(0);
  await sleep(8000);

  say(`b2 freezes, and each of its ${lost.length} objects is written once more`);
  b2.child.kill('SIGSTOP');
  const since = Date.now(), back = [];
  let refusals = 0;
  await Promise.all(lines.map(async line => {
    while (lost.length) {
      await line.insist(lost.pop(), '{"by":1}', () => refusals++);
      back.push(Math.round((Date.now() - since) / 100) / 10);
    }
  }));
  const figures = `the first was back after ${back[0]} s, half after ${back[back.length >> 1]} s and the last after ${back.at(-1)} s, with ${refusals} refusals; the steady load waited up to ${load.longest(since)} s`;
  return back.at(-1) > 10 ? defect(figures) : figures;
});
