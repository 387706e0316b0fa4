// Happens: an alarm polls a lock with an unnamed call, and throws until it gets it. In one attempt it passes a value that it has read to another unnamed call, which is answered. Then an older turn makes it start afresh, and it reads another value. The answered call stays in doubt, so the alarm keeps its keys, and gets the lock's first "no" for ever.
// Should: with no named call, no timeout and no fault, each attempt makes its calls anew, as in 0.4.0. With --control there is no older turn.
const { check, defect, control, sleep, until, Cluster, THREE_NODES, write, read, must, buildTypeScript } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'], apps: [await buildTypeScript('actors.ts')] }), count = id => must(read(a, `actor/${id}/count`));
  const part = (to, steps) => ({ to, mode: 'part', steps }), script = steps => ({ script: JSON.stringify(steps) });
  await must(write(a, 'actor/warm/run', script(['lock', 'log', 'one', 'two', 'slow', 'older', 'job'].map(to => ({ to, method: 'isOpen', mode: 'part' })))));
  const older = control || must(write(a, 'actor/older/run', script([part('two'), part('slow', [{ spin: 2500 }]), part('one')])));
  await sleep(600);
  await must(write(a, 'actor/job/start', script([{ take: 'lock' }, part('one'), { to: 'log', saltOf: 'log' }, part('two')])));
  await older;
  await sleep(3000);
  await must(write(a, 'actor/lock/open'));
  if (await until(70, () => count('job'))) return `the alarm got the lock, which was asked ${await count('lock')} times`;
  defect(`70 s after the lock opened the alarm still fails. It has asked the lock ${await count('lock')} time(s), and called the log ${await count('log')} times`);
});
