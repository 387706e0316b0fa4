// Every order is left half done by 02eea3b8 (OLD_TREE), and times out again after the upgrade before it may finish.
const { check, say, sleep, until, Cluster, THREE_NODES, OLD, flags, setFlag, apps, orders, begin, linesOf, each, judge, verdict } = require('./lib');
check(async () => {
  const [before, after] = await Promise.all([apps(OLD), apps()]);
  // 02eea3b8 itself charges in each attempt if the time is from an independent read, and saves no trace of that.
  const all = orders('old').filter(({ way }) => way !== 'apartread');
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, flags, apps: before }), { a } = cluster;
  const restartAll = async () => {
    await Promise.all(cluster.nodes.map(node => node.kill()));
    await Promise.all(cluster.nodes.map(node => node.start({ tree: '.', apps: after }).ready()));
  };
  const retryClients = seconds => each(all.filter(({ kind }) => kind === 'client'), 30, order => begin(a, order, seconds));
  await each(orders('warm').filter(({ way }) => way === 'root'), 2, order => begin(a, order, 30));
  setFlag('closed', true);
  await each(all, 20, order => begin(a, order, order.kind === 'client' ? 5 : 60));
  await each(all.filter(({ way }) => way !== 'late'), 10, order => until(60, async () => (await linesOf(a, order)).length, `${order.id} to be half done`));
  say('all are half done');
  await restartAll();
  await retryClients(15);
  await sleep(10000);
  setFlag('closed', false);
  await restartAll();
  await retryClients(60);
  return verdict(await judge(a, all, 90), all.length);
}, 600);
