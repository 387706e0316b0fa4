// Happens: a kept instance's constructor sets an interval. After a failover, the first turn is an async read that outlasts one period. The interval runs within that read, which gets 500, and so does every repeat.
// Should: each timer runs as a turn of its own, and the read, which sets no timer, is answered. With --control, a synchronous read comes first. This needs the package registry.
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, write, read, must, show, build } = require('./lib');

check(async () => {
  const { a, nodes } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build('games.ts')] }), failures = [];
  await must(write(a, 'game/one/create'));
  await must(read(a, 'game/one/proof'));
  for (const node of nodes) {
    await node.kill('SIGTERM');
    await node.start().ready();
  }
  if (control) await must(read(a, 'game/one/secret'));
  for (let i = 0; i < 10; i++) {
    const answer = await read(a, 'game/one/proof');
    if (answer.status !== 200) failures.push(`${show(answer)}: ${answer.body?.detail}`);
    await sleep(500);
  }
  if (failures.length) defect(`${failures.length} of 10 reads got ${failures[0]}`);
  return 'all reads were answered';
});
