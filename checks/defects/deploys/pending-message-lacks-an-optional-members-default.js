// Happens: a deploy adds `/** @ifAbsent "EUR" */ currency?: string` to a TypeScript type. An older value in a cell gets the default, but a pending message of the same type is applied without it.
// Should: "Older values, pending messages and pending effects get this default". (With --control the member has no `?`.) This needs the package registry.
const { check, defect, control, until, Cluster, THREE_NODES, DEPLOYABLE, must, write, read, build, deploy } = require('./lib/sources');

check(async () => {
  const first = await build('orders.ts'), next = await build('orders.ts', { edit: text => text.replace(/^ +\/\/2 /gm, '').replace('currency?', control ? 'currency' : 'currency?') });
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], ...DEPLOYABLE });
  await must(write(a, 'till/shop/sell', { times: 600 }));
  const { status, output } = await deploy(a, next);
  if (status) throw new Error(output);
  const sent = await until(60, async () => (await must(read(a, 'till/office/show'))).received[0], 'a waiting message');
  const stored = (await must(read(a, 'till/shop/show'))).last.currency;
  if (sent !== 'EUR') defect(`the stored order has ${stored}, and the one in a pending message has ${sent}`);
  return `both have ${sent}`;
});
