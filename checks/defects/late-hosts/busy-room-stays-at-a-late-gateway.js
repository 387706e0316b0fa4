// Happens: a site leaves a late gateway, but a room with 100 calls a second stays there for good, and so does one that has once greeted a socket.
// Should: a room follows its site within seconds, as a quiet one does. docs/sites.md states the limit.
const { check, defect, control, sleep, say, write, Cluster } = require('../lib');
const { hall, throttle, metric, Room, spread } = require('./late');

check(async () => {
  const ALL = 'edge,host,store,coordinator';
  const c = await Cluster.start({ a: 'host,store,coordinator', a1: 'edge', a2: 'edge', b: ALL, c: ALL, x: 'edge' },
    { apps: [await hall()], heap: '600m', flags: ['--warm-up=false', '--rtt', 'a-b=30,a-c=80,b-c=100,x-a=4,x-b=34,x-c=84'] });
  await sleep(6000);
  const rooms = [new Room(c.x, 'quiet', 2, 1500), new Room(c.x, 'busy', 10, control ? 5000 : 100), new Room(c.x, control ? 'mute' : 'greeting', 2, 1500)], http = [];
  (async () => { for (;; await sleep(50)) { const began = performance.now(); await write(c.x, 'hall/plain/add'); http.push(performance.now() - began); } })();
  const report = () => {
    const medians = Object.fromEntries([['http', http], ...rooms.map(room => [room.name, room.waits])].map(([name, waits]) => [name, spread(waits).median]));
    say(`median waits in ms: ${JSON.stringify(medians)}`);
    return medians;
  };
  const carried = () => Promise.all([c.a1, c.a2].map(node => metric(node, 'gateway_messages_total')));
  await sleep(12000); report();
  const before = await carried();
  await sleep(5000); report();
  const after = await carried(), gateway = after[0] - before[0] > after[1] - before[1] ? c.a1 : c.a2;
  say(`the gateway ${gateway.id} now runs for 20 ms in every 220`);
  throttle(gateway, 200, 20);
  let medians;
  for (let i = 0; i < 5; i++) { await sleep(10000); medians = report(); }
  say(`gateways left as late ${await metric(c.x, 'edge_gateways_avoided_total')}, as lost ${await metric(c.x, 'edge_gateways_lost_total')}; faults: ${rooms.flatMap(room => room.faults)}`);
  if (medians.http > 100) throw new Error('the site has not left the gateway');
  const stuck = rooms.filter(room => medians[room.name] > 3 * medians.http);
  if (stuck.length) defect(`after 50 s an HTTP call takes ${medians.http} ms, but ${stuck.map(room => `a call in the ${room.name} room ${medians[room.name]} ms`).join(' and ')}`);
  return 'every room has left the late gateway';
});
