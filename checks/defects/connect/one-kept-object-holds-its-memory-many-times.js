// Happens: one kept object of 250 MiB has its instance replaced twice a second. Each ended instance stays in its process, which then counts as full, so the next starts another. The host's Node processes come to hold over ten times that object.
// Should: an ended instance's memory is freed or its process reused, so they hold a few copies at most. With --control the object has 100 MiB, and no ended instance fills a process.
const fs = require('fs');
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, write, must, build } = require('./lib');

const MIB = control ? 100 : 250;
const statusOf = pid => { try { return fs.readFileSync(`/proc/${pid}/status`, 'utf8'); } catch { return ''; } };
const workersOf = node => fs.readdirSync('/proc').filter(Number).map(statusOf).filter(it => it.includes(`PPid:\t${node.child.pid}\n`)).map(it => (/VmRSS:\s+(\d+)/.exec(it)?.[1] ?? 0) >> 10);

check(async () => {
  const { a } = await Cluster.start({ a: THREE_NODES.a, b: 'store,coordinator', c: 'store,coordinator' }, { ...SMALL, apps: [process.env.BUNDLE ?? await build('indexes.ts')] });
  let most = 0;
  for (let i = 1; i <= 24; i++) {
    await Promise.all([must(write(a, 'index/only/search', { mib: MIB })), sleep(500)]);
    const workers = workersOf(a), sum = workers.reduce((x, y) => x + y, 0);
    most = Math.max(most, sum);
    if (i % 4 === 0) say(`after ${i} calls, ${workers.length} processes hold ${sum} MiB`);
  }
  if (most > 500 + 8 * MIB) defect(`one object of ${MIB} MiB has made its host's processes hold ${most} MiB`);
  return `the processes held ${most} MiB at most`;
});
