// Happens: a reader waits on an unused name. A writer's socket at the same edge is refused with 400, for a region that does not exist. The edge then creates the object in its own region, and the first write's Tenure-Home is ignored.
// Should: a refused request has no effect, and Tenure-Home places a new object. (--control: no reader waits.)
const { once } = require('events');
const { check, defect, control, sleep, together, request, must, newKey, THREE_NODES } = require('./lib');
const { secured, token, bearer } = require('./lib/secured');
const { npm } = require('./lib/yjs');

check(async () => {
  const cluster = await secured(THREE_NODES), WebSocket = npm('ws'), writer = bearer(token('ann', 'write:*/*'));
  const open = headers => new WebSocket(`ws://127.0.0.1:${cluster.a.http}/v1/objects/counter/x`, { headers }).on('error', () => {});
  await together(control ? 0 : 4, () => once(open(bearer(token('bob', 'read:*/*'))), 'message'));
  const [, { statusCode }] = await once(open({ ...writer, 'Tenure-Home': 'nowhere' }), 'unexpected-response');
  if (statusCode !== 400) throw new Error(`the socket got ${statusCode}`);
  await sleep(2000);

  await must(request(cluster.a, 'POST', '/v1/objects/counter/x/add', { headers: { ...writer, 'Tenure-Home': 'c', 'Idempotency-Key': newKey() }, body: '{"by":1}' }));
  const { home } = await must(cluster.admin('GET', 'objects/counter/x'));
  if (home !== 'c') defect(`the first write asked for region c, and the object lives in ${home}`);
  return 'the object lives in the region that was asked for';
});
