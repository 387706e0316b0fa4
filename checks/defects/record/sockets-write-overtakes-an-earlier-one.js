// Happens: a room with onPresence has been busy for 10 s, and a socket's oldest call runs out of time while its key is looked up. Somebody leaves, and the socket sends a further write. That write is applied before one that the socket sent 5 s earlier, and both are confirmed.
// Should: a socket's calls that apply do so in the order sent. (There is no fault. With --control nobody leaves.)
const path = require('path');
const { check, defect, control, sleep, until, say, together, Cluster, jar, request, write, must, newKey } = require('../lib');
const { socket } = require('../../outside/operators/wire');
const BACK = 'store,coordinator';

check(async () => {
  const { d, d2 } = await Cluster.start({ a: BACK, b: BACK, c: BACK, d: 'edge,host', d2: 'edge' },
    { flags: ['--warm-up=false', '--shards-per-store=1', '--rtt', 'a-b=2,a-c=2,b-c=2,a-d=150,b-d=150,c-d=150'], apps: [await jar(path.join(__dirname, 'types/Tape.java'))] });

  async function round(name) {
    // A key that is no UUIDv7 is looked up in storage, once an earlier activation has used one.
    await must(write(d2, `${name}/add`, {}, { key: 'first' }));
    for (const home of 'ba') await must(request(d2, 'POST', `/v1/admin/objects/${name}/move`, { body: JSON.stringify({ home }) }));
    const answers = {}, open = (edge, onFrame) => new Promise(resolve => { const ws = socket(edge.http, `/v1/objects/${name}?presence`, f => f.t === 'hello' ? resolve(ws) : onFrame(f), () => {}); });
    const writer = await open(d2, f => { if (f.id) answers[f.id] = f.value ?? f.error?.code; }), viewer = await open(d, () => {});
    const send = id => writer.send({ t: 'call', id, method: 'add', args: {}, key: `write-${id}` });
    await sleep(1000);

    const began = Date.now(), at = ms => sleep(began + ms - Date.now());
    together(3, () => request(d2, 'POST', `/v1/objects/${name}/nap`, { body: '{"millis":3330}', headers: { 'Idempotency-Key': newKey() } }));
    await at(50); send(1); // It runs out of time. So the edge subscribes again, and resends the others at about 10,170.
    await at(735); send(2); // It runs out of time at 10,235, during the lookup of its key.
    await at(5000); send(3);
    await at(10245);
    writer.send({ t: 'presence', data: 'typing' }); // The host then gathers changes for 20 ms.
    await sleep(3);
    if (!control) viewer.close();
    await sleep(7); send(4);

    await until(15, () => answers[3] && answers[4], 'the answers');
    writer.close(); viewer.close();
    say(`${name}: ${JSON.stringify(answers)}`);
    return answers[4] < answers[3];
  }

  let wrong = 0;
  for (const wave of [0, 1]) wrong += (await together(6, i => sleep(i * 1530).then(() => round(`hall/r${wave}${i}`)))).filter(Boolean).length;
  if (wrong) defect(`in ${wrong} of 12 rounds a socket's fourth write was applied before its third`);
  return 'the writes that applied did so in order';
});
