// Happens: an object is erased, and the same name is then written again under a key. The purge comes later, and takes that result too: a repeat gets key_expired within seconds.
// Should: within the key window a repeat gets the first result (P4). An erasure concerns only what came before it.
const { check, defect, control, say, until, Cluster, THREE_NODES, request, write, must, newKey, show } = require('../lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '512m' }), { a } = cluster;
  const erase = name => must(request(a, 'POST', '/v1/admin/erasures', { body: JSON.stringify({ objects: [`counter/${name}`] }) }));
  await must(write(a, 'counter/x/add', { by: 1 }));
  await erase('somebody-else');
  const { round } = await erase(control ? 'y' : 'x'), keys = [newKey(), 'order-1'], first = [];
  for (const key of keys) first.push(show(await write(a, 'counter/x/add', { by: 1 }, { key })));
  await until(120, async () => (await cluster.admin('GET', `erasures/${round}`)).body?.waitingFor === null, 'the purge');
  const wrong = [];
  for (const [i, key] of keys.entries()) {
    const again = await write(a, 'counter/x/add', { by: 1 }, { key });
    say(`${key}: first ${first[i]}, then ${again.text}`);
    if (show(again) !== first[i]) wrong.push(`${key} got ${first[i]}, and its repeat ${show(again)}`);
  }
  if (wrong.length) defect(`after the erasure had been answered, ${wrong.join('; ')}`);
  return 'the later calls kept their results';
});
