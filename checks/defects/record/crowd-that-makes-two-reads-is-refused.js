// Happens: 40 sockets of a room make the same read of 300 ms, and a second read 250 ms later. Neither draws a random id. The first is run again for each socket, so most calls are shed.
// Should: the run that they share answers them all, as at d0b190cc. (Control: the second read waits for the first one's answer. With --at-once there is no gap, which d0b190cc fails too.)
const path = require('path');
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, jar, write, must, request, show } = require('../lib');
const { socket } = require('../../outside/operators/wire');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { heap: '512m', flags: ['--warm-up=false'], apps: [await jar(path.join(__dirname, 'types/Scores.java'))] });
  await must(write(a, 'scores/x/edit'));
  const clients = [], call = (ws, id) => ws.send({ t: 'call', id, method: id === 1 ? 'table' : 'version', args: {} });
  for (; clients.length < 40; await sleep(5)) {
    const got = {};
    clients.push({ got, ws: socket(a.http, '/v1/objects/scores/x', frame => got[frame.t === 'hello' ? 'hello' : frame.id] = frame, () => {}) });
  }
  await until(20, () => clients.every(({ got }) => got.hello), 'the hellos');
  const began = Date.now(), outcomes = {};
  if (process.argv.includes('--at-once')) for (const { ws } of clients) [1, 2].forEach(id => call(ws, id));
  else {
    for (const { ws } of clients) call(ws, 1);
    await (control ? until(20, () => clients.every(({ got }) => got[1])) : sleep(250));
    for (const { ws } of clients) call(ws, 2);
  }
  await sleep(300);
  say(`a write beside them got ${show(await request(a, 'POST', '/v1/objects/scores/x/edit', { body: '{}', headers: { 'content-type': 'application/json' } }))} after ${Date.now() - began - 300} ms`);
  await until(60, () => clients.every(({ got }) => got[1] && got[2]), 'the answers');
  for (const { error } of clients.flatMap(({ got }) => [got[1], got[2]])) outcomes[error?.code ?? 'ok'] = (outcomes[error?.code ?? 'ok'] ?? 0) + 1;
  const summary = `after ${Date.now() - began} ms the reads had got ${JSON.stringify(outcomes)}`;
  if (outcomes.ok !== 2 * clients.length) defect(summary);
  return summary;
});
