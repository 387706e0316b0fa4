// Happens: an edge is cut from an object's host, and has another host insist. The object needs some seconds to load, and each host gives it up before its first turn ends. Nobody is served.
// Should: a host finishes a call before it gives way, so the callers that reach it are served. (--control: the owner crashes instead, and the object is loaded once.)
const { check, defect, control, sleep, say, jar, Cluster, THREE_NODES, write, must } = require('./lib');
const { RTT, Writers, observe } = require('./lib/outage');

check(async () => {
  const tree = process.env.TREE ?? '.';
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Catalog.java', tree)], relayed: true, flags: ['--partitions', '1', '--no-detours', ...RTT] });
  const { a, b, c } = cluster;
  await sleep(3000);
  for (let number = 0; number < 24; number++) await must(write(a, 'catalog/x/shelve', { number }));
  const probe = node => Writers.probes(node, ['catalog/x/lend'], { body: '{}' });
  const probes = control ? { b: probe(b), c: probe(c) } : { a: probe(a), b: probe(b), c: probe(c) };
  await observe(5, probes);
  say(control ? 'a crashes' : 'c is cut from a, and b reaches both');
  if (control) await a.kill(); else cluster.cut(c, [a]);
  await observe(45, probes);
  const wait = probes.b.longest();
  if (wait > 25) defect(`a write through b, which reaches every node, waited ${wait} s`);
  return `no write through b waited more than ${wait} s`;
});
