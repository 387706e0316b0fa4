// While one old edge holds the format at 3, a keyed request to a public path has a valid token without the scope. Its retry has the same subject's token with the scope, and is applied again. Only new nodes see either.
// It should apply once, as docs/http.md says: "A client with a token has its own keys, whatever its scope" (promise 5). With --control, the old edge is upgraded first.
const { check, defect, control, say, Cluster, THREE_NODES, QUICK, OLD, oldJar, tokenFlags, roll, formatRisen, settle, token, bearer, newKey, owner, must, brief } = require('./lib');

check(async () => {
  const cluster = await Cluster.start({ ...THREE_NODES, a9: 'edge' }, { tree: OLD, apps: [await oldJar('Hook.java')], flags: [...QUICK, ...tokenFlags()] }), { a, b, c } = cluster;
  await roll(control ? cluster.nodes : [a, b, c], { tree: '.' });
  if (control) await formatRisen(cluster);
  const key = newKey(), send = scope => settle(a, 'POST', '/v1/http/hook/x/pay', { body: 'paid', headers: { ...bearer(token('ann', scope)), 'Idempotency-Key': key } });
  await must(send('read:hook/x'));
  say(`the retry: ${brief(await send('write:hook/x'))}`);
  const notes = await must(owner(a, 'hook/x/notes'));
  if (notes !== 'paid') defect(`one caller's request under one key has left '${notes}'`);
  return 'the request was applied once';
});
