// A TypeScript subscriber loses its connection while the object is quarantined. Its onConnect never runs, yet the subscription ends for good.
// It should go on once the quarantine is over. --control leaves out the quarantine. TREE names another checkout.
const net = require('net');
const { check, defect, control, say, sleep, until, write, must, jar, Cluster, THREE_NODES } = require('./lib');
const { typeScriptClient } = require('./lib/clients'), { npm } = require('./lib/yjs');

check(async () => {
  globalThis.WebSocket ??= npm('ws');
  const tree = process.env.TREE ?? '.';
  const cluster = await Cluster.start(THREE_NODES, { tree, apps: [await jar('Usher.java', tree)], flags: ['--partitions', '1'], heap: '512m' }), { a } = cluster;
  const links = [], proxy = net.createServer(client => {
    const edge = net.connect(a.http, '127.0.0.1');
    links.push(client.on('error', () => {}), edge.on('error', () => {}));
    client.pipe(edge).pipe(client);
  });
  await new Promise(resolve => proxy.listen(0, '127.0.0.1', resolve));
  const tenure = await typeScriptClient({ http: proxy.address().port }), events = [];
  let edge, failure;
  tenure.object('usher', 'x').subscribe({ onEvent: text => events.push(text), onConnection: url => edge = url }).closed.catch(error => failure = error);
  await until(20, () => edge, 'the subscription');
  if (!control) await until(90, async () => /quarantin/.test((await write(a, 'usher/x/dawdle')).text), 'a quarantine');
  links.forEach(link => link.destroy());
  say('the connection is broken');
  await sleep(3000);
  if (!control) await must(cluster.admin('DELETE', 'objects/usher/x/quarantine'));
  await must(write(a, 'usher/x/announce', { text: 'back' }));
  await until(20, () => events.length || failure);
  if (!events.length) defect(`the subscriber missed the event after the quarantine: ${failure ? `it had ended with ${failure.message}` : 'it is still waiting'}`);
  return 'the subscriber got the next event';
});
