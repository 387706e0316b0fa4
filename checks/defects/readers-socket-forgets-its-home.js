// Happens: a socket asks for a region with Tenure-Home while its token may only read, is then given a token that may write, and writes. The new object lives in the edge's region instead.
// Should: Tenure-Home places a new object. (--control: the socket may write from the start.)
const { once } = require('events');
const { check, defect, control, until, must, THREE_NODES } = require('./lib');
const { secured, token, bearer } = require('./lib/secured');
const { npm } = require('./lib/yjs');

check(async () => {
  const cluster = await secured(THREE_NODES), WebSocket = npm('ws'), frames = [];
  const headers = { ...bearer(token('ann', control ? 'write:*/*' : 'read:*/*')), 'Tenure-Home': 'c' };
  const socket = new WebSocket(`ws://127.0.0.1:${cluster.a.http}/v1/objects/counter/x`, { headers });
  await once(socket, 'message');
  socket.on('message', text => frames.push(JSON.parse(text)));
  socket.send(JSON.stringify({ t: 'auth', id: 1, token: token('ann', 'write:*/*') }));
  socket.send(JSON.stringify({ t: 'call', id: 2, method: 'add', args: { by: 1 } }));
  await until(20, () => frames.some(({ id, value }) => id === 2 && value === 1), 'the write');

  const { home } = await must(cluster.admin('GET', 'objects/counter/x'));
  if (home !== 'c') defect(`the socket that created the object asked for region c, and it lives in ${home}`);
  return 'the object lives in the region that was asked for';
});
