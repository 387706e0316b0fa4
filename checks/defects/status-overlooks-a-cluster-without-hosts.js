// Every node is restarted without the host role, as when hosts are to get machines of their own. No object is served, and `status` exits with 0.
// It should exit with 1, and say that a host is missing. With --control one node keeps the role, so that objects are served and 0 is right.
const { check, defect, control, say, sleep, Cluster, THREE_NODES, write, must, show } = require('./lib');
const { command, urlOf } = require('./lib/backups');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--partitions', '1'] }), { a, b, c } = cluster;
  await must(write(a, 'counter/kept/add', { by: 1 }));

  for (const node of control ? [a, b] : [a, b, c]) {
    await node.kill('SIGTERM');
    node.roles = 'edge,store,coordinator';
    node.start();
    await (node === c ? sleep(15000) : node.ready());
  }
  const answer = await write(a, 'counter/kept/add', { by: 1 }, { seconds: 20 });
  const status = command('status', '--url', urlOf(a)), exit = await status.ended;
  say(`a write got ${show(answer)}, and status exited with ${exit}:\n${status.output}`);

  if (answer.status !== 200 && exit === 0) defect('no object has been served for over 30 s, and status exits with 0');
  if (answer.status === 200 && exit !== 0) defect('objects are served, and status exits with 1');
  return `status exits with ${exit}, which is right`;
});
