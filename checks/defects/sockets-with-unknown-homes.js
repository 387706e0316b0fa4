// Readers' sockets join unused names together, one with a Tenure-Home that does not exist. It then writes, alone or in a race with other writers.
// Should: a refused write is not applied and creates nothing, calls keep their order, and no object lives in a region that nobody asked for.
const { check, defect, sleep, until, together, say, THREE_NODES, jar, request } = require('./lib');
const { secured, token, bearer } = require('./lib/secured');
const { npm } = require('./lib/yjs');

check(async () => {
  const cluster = await secured(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m', apps: [await jar('Tape.java')] }), WebSocket = npm('ws');
  const writer = token('ann', 'write:*/*'), outcomes = {};
  function open(name, home) {
    const socket = new WebSocket(`ws://127.0.0.1:${cluster.a.http}/v1/objects/tape/${name}`, { headers: { ...bearer(token('ann', 'read:*/*')), 'Tenure-Home': home } }), frames = [];
    socket.on('error', () => {}).on('message', text => frames.push(JSON.parse(text)));
    const write = marks => [{ t: 'auth', id: 99, token: writer }, ...marks.map(id => ({ t: 'call', id, method: 'add', args: { mark: `${id}` } }))].forEach(frame => socket.send(JSON.stringify(frame)));
    return { socket, frames, write, isIn: () => frames.some(({ t }) => t === 'hello'), answer: id => frames.find(frame => frame.id === id) };
  }
  await together(4, async lane => {
    for (let i = lane; i < 240; i += 4) {
      const name = `x${i}`, rival = ['none', 'socket', 'http'][i % 3], all = ['c', 'c', 'c', 'nowhere', 'nowhere', 'nowhere'].map(home => open(name, home));
      await until(10, () => all.every(it => it.isIn() || it.socket.readyState > 1), 'the sockets');
      const bad = all.slice(3).find(it => it.isIn());
      let outcome = 'not let in';
      if (bad) {
        if (rival === 'http') { request(cluster.b, 'POST', `/v1/objects/tape/${name}/add`, { body: '{"mark":"9"}', headers: { ...bearer(writer), 'Tenure-Home': 'c' } }); await sleep(Math.random() * 30); }
        bad.write([1, 2, 3]);
        if (rival === 'socket') { await sleep(Math.random() * 5); all[0].write([9]); }
        await until(15, () => [1, 2, 3].every(bad.answer), 'the answers');
        await sleep(150);
        const applied = [1, 2, 3].filter(id => bad.answer(id).t === 'result'), found = await cluster.admin('GET', `objects/tape/${name}`);
        const { body } = await request(cluster.c, 'GET', `/v1/objects/tape/${name}/page?after=0`, { headers: bearer(writer) });
        if (`${body.filter(mark => mark !== '9')}` !== `${applied}`) defect(`${applied} were acknowledged, and the object has ${body}`);
        if (found.body.home && (rival === 'none' || found.body.home !== 'c')) defect(`with rival ${rival}, the object was created: ${found.text}`);
        outcome = `${rival}: ${[1, 2, 3].map(id => bad.answer(id).error?.code ?? 'ok')}`;
      }
      outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
      all.forEach(it => it.socket.terminate());
    }
  });
  say(JSON.stringify(outcomes));
  if (outcomes['not let in'] === 240) throw new Error('no socket with an unknown region was let in');
  return 'every write was refused or applied as it should be';
});
