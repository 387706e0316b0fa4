// Happens: c pauses for 5 s, and b gets SIGTERM meanwhile. The groups drop c, so a and c, both healthy and never restarted, serve nothing for as long as b is away.
// Should: two regions of three run and reach each other, and c was silent for far less than 45 s, so writes are taken within 10 s of its return.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, write, must, show, request } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '384m' });
  const { a, b, c } = cluster;
  await must(write(a, 'counter/x/add', { by: 1 }));
  await sleep(3000);

  say(`c pauses, and b gets ${control ? 'SIGKILL' : 'SIGTERM'}`);
  c.child.kill('SIGSTOP');
  const stopped = b.kill(control ? 'SIGKILL' : 'SIGTERM');
  await sleep(5000);
  c.child.kill('SIGCONT');
  await stopped;
  say('c runs again, and b has ended');
  await sleep(2000);
  const answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 40 });
  if (answer.status !== 200) {
    say((await request(a, 'GET', '/readyz')).text.trim());
    defect(`a and c have run side by side for 40 s, and a write gets ${show(answer)}`);
  }
  return 'a and c go on';
});
