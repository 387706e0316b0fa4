// Happens: a TypeScript method retries a call with pauses of 2 and 4 s. The callee never fails, but the code catches the error that ends its run, and sleeps. Every order gets 500, and the third quarantines the object. With pauses of 1 and 2 s each call costs 3 s, so an order of four items never succeeds.
// Should: the orders succeed, since no call fails. (With --control the pauses are 0.) This needs the package registry once.
const { check, defect, control, say, Cluster, THREE_NODES, build, ask, write, must, brief, QUICK } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await build('backoff.ts')], flags: QUICK });
  await must(write(a, 'cart/x/ping'));
  const post = (call, args) => ask(a, 'POST', `/v1/objects/cart/${call}`, { body: JSON.stringify(args), timeout: 20000 }), answers = [];
  answers.push(await post('y/order', { items: ['a', 'b', 'c', 'd'], pauseMs: control ? 0 : 1000 }));
  for (let i = 0; i < 3; i++) answers.push(await post('x/order', { items: ['e'], pauseMs: control ? 0 : 2000 }));
  const ping = await post('x/ping', {});
  say(answers.map(brief).join('; '));
  if (answers.some(({ status }) => status !== 200)) defect(`orders failed, and another method then got ${ping.status} ${ping.body?.detail ?? ''}`);
  return 'all orders succeeded';
});
