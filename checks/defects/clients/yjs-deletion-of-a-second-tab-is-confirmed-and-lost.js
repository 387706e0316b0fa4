// Happens: a room is open in two tabs. One loses its edge, moves a shape of a Y.Map, and is closed; the other has that move by BroadcastChannel. The connected tab deletes the shape. That is accepted and its close is confirmed, but the shape stays for everybody else, for good.
// Should: "If an edit rests on something that the room lacks … the socket is closed with 1013, and the next handshake brings both." (Control: the first tab's edge is not frozen.)
const net = require('net'), { once } = require('events');
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES } = require('../lib');
const { Y, editor } = require('./lib/editors');

check(async () => {
  const { a, b, c } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'] }), doomed = a.cluster.add('a2', 'edge');
  await doomed.start().ready();
  // A load balancer, which gives the first tab an edge of its own.
  let connections = 0;
  const balancer = net.createServer(client => {
    const edge = net.connect((connections++ ? a : doomed).http, '127.0.0.1');
    client.on('error', () => edge.destroy()).pipe(edge.on('error', () => client.destroy())).pipe(client);
  }).listen(0, '127.0.0.1');
  await once(balancer, 'listening');
  const openTab = async () => {
    const tab = editor({ http: balancer.address().port }, 'board', new Y.Doc(), { disableBc: false }); // which is the default
    await tab.synced();
    return tab;
  };
  const first = await openTab(), second = await openTab(), colleague = editor(b, 'board');
  const shapes = ({ doc }) => doc.getMap('shapes'), seenBy = client => JSON.stringify(shapes(client));
  shapes(second).set('note', { x: 1 });
  await until(20, () => shapes(colleague).has('note'), 'the shape');

  if (!control) doomed.child.kill('SIGSTOP');
  shapes(first).set('note', { x: 2 });
  await sleep(1000);
  first.provider.destroy();
  await doomed.kill();

  shapes(second).delete('note');
  await sleep(12000);
  shapes(second).set('title', { x: 3 });
  await until(20, () => shapes(colleague).has('title'), 'a later edit');
  const closing = once(second.provider.ws, 'close');
  second.provider.destroy();
  const [code] = await closing, visitor = editor(c, 'board');
  await visitor.synced();
  say(`the second tab was closed ${second.closes.length} times by its edge, and its own close was answered with ${code}`);
  say(`it left ${seenBy(second)}; a colleague sees ${seenBy(colleague)}, and a new visitor ${seenBy(visitor)}`);
  if (![1000, 1005].includes(code)) return `the tab was told with ${code} that its edits may not be saved`;
  if (shapes(visitor).has('note')) defect(`a tab deleted a shape and its close was confirmed, but the room holds ${seenBy(visitor)}`);
  return 'the shape is gone for everybody';
});
