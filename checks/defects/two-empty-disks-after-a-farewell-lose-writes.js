// Happens: b stops in order during a short pause of c, and a and c go on and take writes. Both then start with empty folders, and b with its own disk. The group goes on from b's log, without those writes.
// Should: it waits for one of the two disks, which still exist, as it does with --control, where b is killed instead.
const fs = require('fs');
const { check, defect, control, say, sleep, Cluster, THREE_NODES, write, read, must, show, request } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '384m' });
  const { a, b, c } = cluster;
  await must(write(a, 'counter/x/add', { by: 1 }));
  await sleep(3000);

  say(`c pauses for 5 s, and b gets ${control ? 'SIGKILL' : 'SIGTERM'}`);
  c.child.kill('SIGSTOP');
  const stopped = b.kill(control ? 'SIGKILL' : 'SIGTERM');
  await sleep(5000);
  c.child.kill('SIGCONT');
  await stopped;
  const acknowledged = await must(write(a, 'counter/x/add', { by: 100 }, { seconds: 40 }));
  say(`a and c have acknowledged ${acknowledged}`);

  await Promise.all([a.kill(), c.kill()]);
  for (const node of [a, c]) fs.renameSync(node.data, `${node.data}.unmounted`);
  say('a and c start without their volumes, and b with its own');
  cluster.nodes.forEach(node => node.start());
  const early = await read(b, 'counter/x/get', { seconds: 35 });
  if (early.status === 200 && early.body !== acknowledged) say(`a read gives ${early.body}, and a write of 1 gives ${show(await write(b, 'counter/x/add', { by: 1 }))}`);
  else say(`a read gets ${show(early)}. b says: ${(await request(b, 'GET', '/readyz')).text.slice(0, 200)}`);

  say('a and c start again with their volumes');
  await Promise.all([a.kill(), c.kill()]);
  for (const node of [a, c]) {
    node.wipe();
    fs.renameSync(`${node.data}.unmounted`, node.data);
    node.start();
  }
  const late = await read(b, 'counter/x/get', { seconds: 45 });
  if (early.status === 200 && early.body !== acknowledged) defect(`${acknowledged} was acknowledged, and a read gave ${early.body}. With all disks back, it gets ${show(late)}`);
  if (late.body !== acknowledged) defect(`${acknowledged} was acknowledged. With all disks back, a read gets ${show(late)}`);
  return 'the group waited for the disks, and has every write';
});
