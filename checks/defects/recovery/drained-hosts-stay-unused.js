// Happens: one of two hosts is drained, and the other dies. No object is served until an operator cancels the drain.
// Should: the drained host serves for as long as no other can. (With --control no host is drained.)
const { check, defect, control, say, Cluster, QUICK, write, must, show, command, succeed, urlOf } = require('./lib');

check(async () => {
  const stores = 'edge,store,coordinator';
  const { a, b1 } = await Cluster.start({ a: stores, b: stores, c: stores, a1: 'host', b1: 'host' }, { flags: [...QUICK, '--partitions', '1'], heap: '384m' });
  await must(write(a, 'counter/x/add', { by: 1 }));
  if (!control) await succeed(command('drain', 'a1', '--url', urlOf(a)));
  await must(write(a, 'counter/x/add', { by: 1 }));

  await b1.kill();
  const killedAt = Date.now(), answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 25 });
  say(`the next write was answered after ${Date.now() - killedAt} ms`);
  if (answer.body !== 3) defect(`after the last serving host has died, a write gets ${show(answer)}`);
  return 'the other host serves';
});
