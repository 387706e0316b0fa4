// Happens: several sockets of a room make the same read, which draws a random id, and then another read. With no fault, the first runs again after the second, so it shows a write that the second lacks.
// Should: a socket's calls run in the order sent (promise 23). (With --control the read draws no id. With --write the second call is a write, and the first gets 503 "the owner changed".)
const path = require('path');
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, jar, write, must } = require('../lib');
const { socket } = require('../../outside/operators/wire');

const second = process.argv.includes('--write') ? 'edit' : 'version';

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Form.java'))] });
  for (let room = 0; room < 5; room++) {
    await must(write(a, `form/${room}/edit`));
    const clients = Array.from({ length: 12 }, () => {
      const got = {};
      return { got, ws: socket(a.http, `/v1/objects/form/${room}`, frame => got[frame.id ?? frame.t] = frame, () => {}) };
    });
    await until(20, () => clients.every(({ got }) => got.hello), 'the hellos');
    for (const { ws } of clients) ws.send({ t: 'call', id: 1, method: 'view', args: { withNonce: !control } });
    await sleep(40);
    for (const { ws } of clients) ws.send({ t: 'call', id: 2, method: second, args: {} });
    await sleep(40);
    await must(write(a, `form/${room}/edit`));
    await until(20, () => clients.every(({ got }) => got[1] && got[2]), 'the answers');
    const wrong = clients.filter(({ got }) => got[1].error || got[1].value.version > got[2].value);
    if (wrong.length) defect(`on ${wrong.length} of 12 sockets, call 1 got ${JSON.stringify(wrong[0].got[1])} and call 2 got ${JSON.stringify(wrong[0].got[2])}`);
    say(`room ${room} kept the order`);
  }
  return "each socket's calls ran in the order sent";
});
