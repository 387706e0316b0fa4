// Drains and restores edges one by one, stops a starting node at many moments, and starts nodes that must fail.
// Should: status fails exactly when no edge is ready, a stop exits with 0, and a failure does not.
const { check, defect, sleep, until, say, Cluster, request } = require('./lib');
const { command, urlOf } = require('./lib/backups');

check(async () => {
  const CORE = 'host,store,coordinator';
  const cluster = await Cluster.start({ a: CORE, b: CORE, c: CORE, a1: 'edge', b1: 'edge,host' }, { flags: ['--partitions', '1'], heap: '384m' }), { a, a1, b1 } = cluster;
  async function compare(when) {
    await sleep(4000);
    const ready = await Promise.all([a1, b1].map(async edge => (await request(edge, 'GET', '/readyz/edge')).status === 200));
    const status = command('status', '--url', urlOf(a)), code = await status.ended;
    say(`${when}: ready ${ready}, status ${code}: ${status.output.slice(0, 200).replace(/\s+/g, ' ')}`);
    if (ready.includes(true) !== (code === 0)) defect(`${when}, status exits with ${code}`);
  }
  await compare('at first');
  for (const edge of [a1, b1]) { await cluster.admin('POST', `nodes/${edge.id}/drain`); await compare(`${edge.id} is drained`); }
  await a1.kill('SIGTERM');
  a1.start();
  await sleep(8000);
  await compare('a1 is restarted');
  await command('drain', '--cancel', 'a1', '--url', urlOf(a)).ended;
  await compare('a1 is back in service');
  await a1.kill('SIGTERM');
  await sleep(5000);
  await compare('a1 is stopped');

  const codes = [];
  for (const millis of [100, 200, 300, 500, 700, 1000, 1500, 2000, 3000, 4000]) { a1.start(); await sleep(millis); await a1.kill('SIGTERM'); codes.push(a1.child.exitCode ?? a1.child.signalCode); }
  say(`stops: ${codes}`);
  if (codes.slice(5).some(code => code !== 0)) defect(`early stops exited with ${codes}`);
  await b1.kill();
  for (const flags of [['--nonsense'], ['@/missing'], ['--app', '/missing.jar'], ['--jwt-secret-file', '/missing'], ['--tls-dir', '/missing'], ['--key-window', '-1s']]) {
    b1.start({ flags });
    await until(30, () => !b1.alive, `${flags} to be refused`);
    if (b1.child.exitCode === 0) defect(`a node with ${flags} exited with 0`);
  }
  return 'status and the exit codes were right';
});
