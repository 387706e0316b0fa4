// Happens: a record that is both stored and sent gains a member, which objects.md allows "freely". In the runbook's rolling change of jar, messages with it are refused and dropped for good.
// Should: each acknowledged order's message is applied once. (By default the member is an empty Optional, and old hosts drop new messages.
// With --pending it is a String, all nodes stop together, and new hosts drop the messages that were waiting. With --control the jar stays the same.)
const { check, defect, control, say, sleep, until, together, Cluster, THREE_NODES, jar, write, read, must } = require('./lib');

const pending = process.argv.includes('--pending');

check(async () => {
  const first = await jar('shop-v1/Shop.java'), next = control ? first : await jar(`shop-v${pending ? 3 : 2}/Shop.java`);
  const flags = ['--partitions', '1'];
  const cluster = await Cluster.start(THREE_NODES, { flags: [...flags, '--config', `shipping=${pending ? 300 : 0}`], heap: '512m', apps: [first] });
  const { a, b, c } = cluster, ordered = [];
  await must(write(c, 'shop/warehouse/ship', { line: { id: 'first' } }));
  const order = async id => { if ((await write(cluster.nodes.findLast(node => node.alive && !node.isAway), 'shop/front/order', { id, warehouse: 'warehouse' })).status === 200) ordered.push(id); };
  await must(write(a, 'shop/front/order', { id: 'first', warehouse: 'warehouse' }));

  if (pending) {
    await together(100, i => order(`o${i}`));
    await Promise.all(cluster.nodes.map(node => node.kill('SIGTERM')));
    await Promise.all(cluster.nodes.map(node => node.start({ flags, apps: [next] }).ready()));
  } else {
    let isOver = false;
    const orders = (async () => { for (let i = 0; !isOver; i++) { await order(`o${i}`); await sleep(100); } })();
    for (const node of [a, b, c]) {
      node.isAway = true;
      await sleep(500);
      await node.kill('SIGTERM');
      await node.start({ apps: [next] }).ready();
      node.isAway = false;
      say(`${node.id} runs the next jar`);
      await sleep(15000);
    }
    isOver = true;
    await orders;
  }

  const shipped = () => must(read(a, 'shop/warehouse/ids'));
  await order('last');
  await until(60, async () => (await shipped()).includes('last'), 'the last message');
  const arrived = new Set(await shipped()), lost = ordered.filter(id => !arrived.has(id));
  if (lost.length) defect(`${lost.length} of ${ordered.length} acknowledged orders never reached the warehouse, although a later one has`);
  return `all ${ordered.length} orders reached the warehouse`;
});
