// An alarm charges a card, and is then refused a call: one without a name after now(), or the second under one name.
// The first of these programs was right in 02eea3b8.
const { check, defect, sleep, until, Cluster, THREE_NODES, flags, apps, begin, linesOf } = require('./lib');
check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags, apps: await apps() });
  const orders = ['unnamed', 'twice'].map(way => ({ type: 'shop', kind: 'alarm', way, id: way }));
  for (const order of orders) {
    await begin(a, order, 60);
    await until(60, async () => (await linesOf(a, order)).length, 'the first charge');
  }
  await sleep(20000);
  const charges = await Promise.all(orders.map(async order => (await linesOf(a, order)).length));
  return charges.some(count => count > 1) ? defect(`in 20 s the two alarms charged ${charges.join(' and ')} times`) : 'each alarm charged once';
});
