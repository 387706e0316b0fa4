// 02eea3b8 (OLD_TREE) leaves an independent callee half done, which has passed its caller's time on to a card.
// After the upgrade that callee times out once before it reaches the card.
const { check, sleep, until, Cluster, THREE_NODES, OLD, flags, setFlag, apps, orders, begin, linesOf, each, judge, verdict } = require('./lib');
check(async () => {
  const [before, after] = await Promise.all([apps(OLD), apps()]);
  const all = orders('old').filter(({ type, way }) => type === 'shop' && way === 'nested').map(order => ({ ...order, way: 'lookup' }));
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, flags, apps: before }), { a } = cluster, client = all[0];
  await begin(a, { type: 'shop', kind: 'client', way: 'lookup', id: 'warm' }, 60);
  setFlag('closed', true);
  await each(all, 5, order => begin(a, order, 10));
  await each(all, 5, order => until(60, async () => (await linesOf(a, order)).length, `${order.id} to be half done`));
  await Promise.all(cluster.nodes.map(node => node.kill()));
  setFlag('closed', false);
  setFlag('busy', true);
  await Promise.all(cluster.nodes.map(node => node.start({ tree: '.', apps: after }).ready()));
  await Promise.all([begin(a, client, 20), sleep(20000)]);
  setFlag('busy', false);
  await begin(a, client, 60);
  return verdict(await judge(a, all, 90), all.length);
}, 400);
