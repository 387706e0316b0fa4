#!/usr/bin/env node
// Happens: a node dies, and its machine is used again with an empty folder and a new id. The others go on dialling the dead id at that address five times
// a second, and take each such connection for a new one to the successor, which they report as a lost link. Objects stay out of reach until the old id is removed.
// Should: no write waits for 10 s. With --control the successor has an address of its own.
const { check, defect, control, sleep, together, until, say, Cluster, THREE_NODES, request, write, must } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--rtt', 'a-b=30,a-c=80,b-c=150'], heap: '512m' }), { a, b, c } = cluster;
  for (const node of [a, b, c]) await must(write(node, `counter/${node.id}/add`, { by: 1 }));

  say(`c dies, and c2 starts at ${control ? 'another' : 'the same'} address`);
  await c.kill();
  const c2 = cluster.add('c2', c.roles);
  if (!control) for (const port of ['port', 'http', 'advertised']) c2[port] = c[port];
  cluster.nodes.splice(cluster.nodes.indexOf(c), 1);
  c2.start();
  await until(60, async () => (await request(c2, 'GET', '/readyz')).status === 200);
  await sleep(10000);

  const longest = {}, end = Date.now() + 45000;
  await together(9, async i => {
    const edge = cluster.nodes[i % 3], name = 'abc'[Math.floor(i / 3)], what = `${name} through ${edge.id}`;
    for (; Date.now() < end; await sleep(200)) {
      const began = Date.now();
      await write(edge, `counter/${name}/add`, { by: 1 }, { seconds: 40 });
      longest[what] = Math.max(longest[what] ?? 0, Date.now() - began);
    }
  });
  const connections = /^tenure_net_connections\S* (\d+)/m.exec((await request(c2, 'GET', '/metrics')).text)?.[1];
  say(`c2 has ${connections} connections. The longest waits, in ms: ${JSON.stringify(longest)}`);
  const late = Object.entries(longest).filter(([, ms]) => ms > 10000);
  if (late.length) defect(`with three nodes up and no link cut, writes waited: ${late.map(([what, ms]) => `${ms} ms for ${what}`).join(', ')}`);
  return `no write waited for over ${Math.max(...Object.values(longest))} ms`;
});
