// Happens: an edge is cut from the host of a busy object, each of whose calls loads one row. The object counts as warming up for 30 s, and that edge's writes wait so long.
// Should: it gives way within seconds, since it has answered many calls. (With --control no call loads a row. TREE names another build.)
const { check, defect, control, sleep, say, jar, Cluster, THREE_NODES, write, must } = require('./lib');
const { RTT, Writers, observe, names } = require('./lib/outage');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Guestbook.java', tree)], relayed: true, flags: ['--partitions', '1', '--no-detours', ...RTT] });
  const { a, c } = cluster, body = JSON.stringify({ looksUp: !control });
  await sleep(3000);
  for (let page = 0; page < 150; page++) await must(write(a, 'guestbook/x/fill', { page }));
  const probes = { a: Writers.probes(a, names(16, () => 'guestbook/x/visit'), { body, restMs: 10 }), c: Writers.probes(c, ['guestbook/x/visit'], { body }) };
  await observe(2, probes);
  say('c is cut from a, and b reaches both');
  cluster.cut(c, [a]);
  await observe(control ? 30 : 80, probes);
  const wait = probes.c.longest();
  if (wait > 10) defect(`a write through c waited ${wait} s`);
  return `no write through c waited more than ${wait} s`;
});
