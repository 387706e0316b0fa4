// Happens: a client sends its handshake's answer and a close, and its connection is reset. The edge's write of the others' awareness fails, and the close that it reads next takes the place of leaving the room. The client is shown to everybody for ever.
// Should: it is gone within seconds, as it is with --control, where it sends no close before the reset.
const { once } = require('events');
const { check, defect, control, sleep, Cluster, THREE_NODES } = require('./lib');
const { npm, editor } = require('./lib/yjs');

check(async () => {
  const Y = npm('yjs'), encoding = npm('lib0/encoding'), awareness = npm('y-protocols/awareness'), { a, b } = await Cluster.start(THREE_NODES);
  const message = (kinds, body) => encoding.encode(out => { kinds.forEach(kind => encoding.writeVarUint(out, kind)); encoding.writeVarUint8Array(out, body); });
  process.setMaxListeners(0);
  for (let i = 0; i < 10; i++) (await editor(b, 'room')).provider.awareness.setLocalState({ name: 'n'.repeat(600) });
  for (let i = 0; i < 3000; i++) {
    const doc = new Y.Doc(), own = new awareness.Awareness(doc), ws = new (npm('ws'))(`ws://127.0.0.1:${a.http}/yjs/room`);
    await once(ws.on('error', () => {}), 'open');
    own.setLocalState({ name: 'visitor' });
    ws.send(message([0, 0], Y.encodeStateVector(doc)));
    ws.send(message([1], awareness.encodeAwarenessUpdate(own, [doc.clientID])));
    await sleep(10);
    ws._socket.cork();
    ws.send(message([0, 1], Y.encodeStateAsUpdate(doc)));
    if (!control) ws.close(1000);
    a.child.kill('SIGSTOP');
    ws._socket.uncork();
    await sleep(2);
    ws._socket.resetAndDestroy();
    await sleep(2);
    a.child.kill('SIGCONT');
  }
  await sleep(15_000);
  const late = await editor(b, 'room');
  await sleep(2000);
  const ghosts = [...late.provider.awareness.getStates().values()].filter(({ name }) => name === 'visitor').length;
  if (ghosts) defect(`15 s after their connections ended, ${ghosts} of 3000 clients are shown to a newcomer`);
  return 'the clients were gone';
});
