// Happens: a socket whose token may only read is opened on an unused name. When the first writer comes, its reads are routed one by one, and a later one sees an older state than an earlier one.
// Should: the calls of one socket apply in the order sent. (--control: the name is written once before the socket is opened.)
const { once } = require('events');
const { check, defect, control, sleep, together, until, must, THREE_NODES } = require('./lib');
const { secured, token, bearer, call } = require('./lib/secured');
const { npm } = require('./lib/yjs');

const NAMES = 40;

check(async () => {
  const { a, b } = await secured(THREE_NODES), WebSocket = npm('ws');

  /** Gives the first pair of reads that were applied out of order, if there is one. */
  async function watch(name) {
    if (control) await must(call(b, `counter/${name}/add`, { by: 1 }));
    const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/objects/counter/${name}`, { headers: bearer(token('reader', 'read:*/*')) });
    await once(socket, 'message');
    const answers = [];
    let sent = 0, answered = 0;
    socket.on('message', text => { const frame = JSON.parse(text); if (frame.id) { answered++; answers[frame.id] = frame.value; } });
    const end = Date.now() + 700;
    await Promise.all([
      together(4, async () => { while (Date.now() < end) await must(call(b, `counter/${name}/add`, { by: 1 })); }),
      (async () => { for (; Date.now() < end; await sleep(2)) socket.send(JSON.stringify({ t: 'call', id: ++sent, method: 'get' })); })(),
    ]);
    await until(20, () => answered === sent, 'every read to be answered');
    socket.terminate();
    let highest = 0;
    for (let id = 1; id <= sent; id++) {
      if (answers[id] < answers[highest]) return `on counter/${name}, which only grows, call ${highest} read ${answers[highest]} and call ${id} of the same socket read ${answers[id]}`;
      if (answers[id] !== undefined) highest = id;
    }
  }

  const wrong = [];
  for (let i = 0; i < NAMES; i++) wrong.push(await watch(`name-${i}`));
  const found = wrong.filter(Boolean);
  if (found.length) defect(`${found.length} of ${NAMES} sockets had their calls applied out of order: ${found[0]}`);
  return `the reads of all ${NAMES} sockets were applied in the order sent`;
});
