// While d105f5d5 and this build run side by side with tokens, an operator's DELETE that is retried through an old edge applies again, and erases later writes.
// A retry under one key should apply once. It needs OLD_TREE, a built checkout of d105f5d5. With --control the retry goes through the upgraded edge.
const { check, defect, control, tmp, say, THREE_NODES, request, newKey, must, show } = require('./lib');
const { secured, call, bearer } = require('./lib/secured');
const fs = require('fs'), path = require('path');

check(async () => {
  if (!process.env.OLD_TREE) throw new Error('this check needs OLD_TREE, the path of a built checkout of d105f5d5');
  const cluster = await secured(THREE_NODES, { tree: process.env.OLD_TREE, heap: '512m', flags: ['--partitions', '1'] }), { a, b } = cluster;
  const headers = { ...bearer(fs.readFileSync(path.join(tmp, 'admin.token'), 'utf8')), 'Idempotency-Key': newKey() };
  const remove = node => request(node, 'DELETE', '/v1/admin/objects/counter/kept', { headers });

  await a.kill('SIGTERM');
  cluster.tree = '.';
  await a.restart().ready();
  await must(call(a, 'counter/kept/add', { by: 1 }));
  await must(remove(a));
  await must(call(a, 'counter/kept/add', { by: 5 }));
  say(`the retry got ${show(await remove(control ? a : b))}`);

  const value = await must(call(a, 'counter/kept/add', { by: 0 }));
  if (value !== 5) defect(`the counter was acknowledged at 5, and is ${value} after the retry of an earlier DELETE`);
  return 'the DELETE was applied once';
});
