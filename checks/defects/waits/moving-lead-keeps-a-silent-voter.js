// Happens: a region is lost, and a short pause of a survivor then moves the leads. Each new leader counts the 45 s afresh, so after 60 s the groups still have three voters, and a survivor's crash stops them for good.
// Should: the groups go on with two voters 45 s after the loss, whoever leads. With --control no lead moves.
const { check, defect, control, sleep, say, Cluster, THREE_NODES, write, must, show } = require('../lib');

check(async () => {
  const { a, b, c } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' });
  await must(write(a, 'counter/x/add', { by: 1 }));
  await c.kill();
  const lost = Date.now();
  await must(write(a, 'counter/x/add', { by: 1 }));
  await sleep(30000 - (Date.now() - lost));
  if (!control) {
    say('b is paused for 3 s');
    b.child.kill('SIGSTOP');
    await sleep(3000);
    b.child.kill('SIGCONT');
  }
  await sleep(62000 - (Date.now() - lost));

  say('b crashes, and starts again');
  await b.kill();
  b.start();
  const answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 60 });
  if (answer.body !== 3) defect(`a and b have been up and connected for 60 s, and a write gets ${show(answer)}`);
  return 'a and b took a write';
}, 300);
