// Happens: onPresence charges a meter by an independent call, and then starts an effect while the room's outbox is full. The turn is tried again until there is room, each time under new keys: one join is charged many times. There is no fault.
// Should: "An independent call is applied at most once however often its turn is retried." (With --control the outbox is nearly full.)
const path = require('path');
const { check, defect, control, sleep, until, Cluster, THREE_NODES, jar, request, write, read, must, connect } = require('../lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Gate.java'))] });
  await sleep(8000);
  await must(write(a, 'gate/meter/announce', { count: 0 }));
  await must(write(a, 'gate/room/announce', { count: control ? 9_990 : 10_000 }));
  const epoch = async () => (await must(request(a, 'GET', '/v1/admin/objects/gate/room'))).epoch, before = await epoch();
  await connect(a, 'gate/room');
  await until(90, async () => (await read(a, 'gate/room/lines')).body?.length, 'the join to be saved');
  const joins = await must(read(a, 'gate/room/lines')), charges = await must(read(a, 'gate/meter/lines'));
  if (await epoch() !== before) throw new Error('the room has failed over, and so has heard of its socket again');
  const all = `${joins.length} join was saved, and ${charges.length} charges of ${new Set(charges).size} socket, all in epoch ${before}`;
  if (charges.length > 1) defect(all);
  return all;
});
