// A node restarts with only the roles edge and host. Once its groups go on with two voters, their third replica is never rebuilt, and the node's drain never ends.
// A new store in its region should take its seats. With --control the node stays down instead.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, write, request, must } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--partitions', '1', '--shrink-after', '8s', '--repair-after', '20s'] });
  const { a, b } = cluster, admin = (method, what) => request(b, method, `/v1/admin/${what}`);
  await must(write(b, 'counter/kept/add', { by: 1 }));

  await a.kill('SIGTERM');
  if (!control) {
    Object.assign(a, { roles: 'edge,host' }).start();
    await until(60, async () => (await request(a, 'GET', '/readyz/edge')).status === 200, 'the edge of a');
  }
  await until(40, async () => /onlyVoters":\s*\[\s*"/.test((await admin('GET', 'status')).text), 'two voters');
  await sleep(3000);
  say('the groups go on with two voters');
  if (!control && (await request(a, 'GET', '/readyz')).status === 200) defect('a is ready, although it runs none of its replicas');

  await cluster.add('a2', 'store,coordinator').start().ready();
  if (!control) say(`the drain of a is answered with ${(await admin('POST', 'nodes/a/drain')).status}`);
  let named = [];
  const isRebuilt = await until(90, async () => {
    const { status, body } = await admin('GET', 'shards');
    named = status === 200 ? body.filter(group => group.replicas.includes('a')) : named;
    return status === 200 && !named.length;
  });
  if (!isRebuilt) defect(`after 90 s, ${named.length} groups still have two replicas and an empty seat on a. Removing a gives: ${(await admin('DELETE', 'nodes/a')).body?.detail}`);
  return 'the new store has taken all seats';
});
