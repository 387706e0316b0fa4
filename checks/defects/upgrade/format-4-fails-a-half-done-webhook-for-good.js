// A keyed request to a public path makes an independent call, and gets a retryable 504. The format then rises to 4. In the retry that call gets key_expired, so the request gets 500 for good: charged, and never finished.
// The call should get its first answer, and the turn should finish (docs/messages.md, "Independent calls"; promise 6). With --control, the last node restarts on the old release, so the format stays 3.
const { check, defect, control, say, Cluster, THREE_NODES, QUICK, OLD, oldJar, tokenFlags, roll, formatRisen, halfDoneOrder, owner, must, brief } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { tree: OLD, apps: [await oldJar('Hook.java')], flags: [...QUICK, ...tokenFlags()] }), { a, b, c } = cluster;
  await roll([a, b], { tree: '.' });
  const retry = await halfDoneOrder(a, '/plain-order');
  await roll([c], { tree: control ? OLD : '.' });
  if (!control) await formatRisen(cluster);
  say(`the retry: ${brief(await retry())}`);
  const last = await retry(), [charged, ordered] = [await must(owner(a, 'hook/shop-bank/notes')), await must(owner(a, 'hook/shop/notes'))];
  if (last.status !== 200 || charged !== ordered) defect(`the bank has '${charged}', the shop has '${ordered}', and each retry gets ${last.status} ${last.body?.code}`);
  return 'the retry finished the order, and the bank was charged once';
});
