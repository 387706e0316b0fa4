// Orders with named calls time out now and then, while nodes are killed and frozen.
const { check, say, sleep, Cluster, THREE_NODES, flags, setFlag, apps, orders, begin, each, judge, verdict } = require('./lib');
check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags, apps: await apps() }), { nodes } = cluster, all = [];
  const any = () => nodes[Math.floor(Math.random() * nodes.length)];
  const insist = async order => { do await begin(any(), order, 8); while (!order.answer.status || order.answer.body?.retryable); };
  let hasFaults = true;
  setFlag('shaky', true);
  const load = (async () => {
    for (let round = 0; hasFaults; round++) {
      await each(orders(round).sort(() => Math.random() - 0.5), 12, async order => { if (hasFaults) { all.push(order); await insist(order); await sleep(500); } });
    }
  })();
  for (let i = 0; i < 6; i++) {
    await sleep(6000);
    const node = nodes[i % 3];
    say(`${node.id} is ${i % 2 ? 'frozen' : 'killed'} after ${all.length} orders`);
    if (i % 2) { node.child.kill('SIGSTOP'); await sleep(9000); node.child.kill('SIGCONT'); } else { await node.kill(); node.start(); }
    await node.ready();
  }
  hasFaults = false;
  setFlag('shaky', false);
  await load;
  return verdict(await judge(cluster.a, all, 90), all.length);
}, 600);
