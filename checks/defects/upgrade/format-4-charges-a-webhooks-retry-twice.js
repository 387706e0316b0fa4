// A keyed request to a public path passes randomId() to an independent call, and gets a retryable 504. The format then rises to 4. The retry draws another id, and the call is applied twice.
// It should get the same id, and the call should apply once (promises 5, 34, 38, 102). With --control, the last node restarts on the old release, so the format stays 3.
const { check, defect, control, say, Cluster, THREE_NODES, QUICK, OLD, oldJar, tokenFlags, roll, formatRisen, halfDoneOrder, owner, must, brief } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Hook.java')], flags: [...QUICK, ...tokenFlags()] }), { a, b, c } = cluster;
  await roll([a, b], { tree: '.' });
  const retry = await halfDoneOrder(a, '/order');
  await roll([c], { tree: control ? OLD : '.' });
  if (!control) await formatRisen(cluster);
  say(`the retry: ${brief(await retry())}`);
  const charges = (await must(owner(a, 'hook/shop-bank/notes'))).split(' ');
  if (charges.length > 1) defect(`one request under one key has charged the bank twice: ${charges}`);
  return 'the bank was charged once';
});
