// Happens: nothing so far. Readers wait on unused names while writers are refused, join and write. Then sockets change tokens between pipelined calls to a busy object.
// Should: the first write places the object, readers get every event and no old answer, and each call is judged by the token before it.
const { check, defect, control, say, sleep, together, until, request, must, newKey, jar, THREE_NODES } = require('./lib');
const { secured, token, bearer } = require('./lib/secured');
const { npm } = require('./lib/yjs');

const below = n => Math.floor(Math.random() * n), pick = list => list[below(list.length)];

check(async () => {
  const cluster = await secured(THREE_NODES, { apps: [await jar('Bell.java')] }), { a, b } = cluster, WebSocket = npm('ws');
  const reader = token('ann', 'read:*/*'), writer = token('ann', 'write:*/*');

  /** Gives null if the socket is refused. `ask` puts the id first if told to, so that the edge has to parse the frame at once. */
  const open = (name, jwt, home) => new Promise(resolve => {
    const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/objects/bell/${name}`, { headers: { ...bearer(jwt), ...home && { 'Tenure-Home': home } } });
    const pending = [], ask = (frame, idFirst) => new Promise(done => socket.send(JSON.stringify({ ...!idFirst && { t: frame.t }, id: pending.push(done), ...frame })));
    const member = { socket, ask, events: [] };
    socket.on('error', () => resolve(null)).on('message', text => {
      const frame = JSON.parse(text);
      if (frame.t === 'event') member.events.push(frame.data);
      pending[frame.id - 1]?.(frame);
      resolve(member);
    });
  });
  const RING = { t: 'call', method: 'ring', args: { millis: 0 } }, RINGS = { t: 'call', method: 'rings' };

  let names = 0, end = Date.now() + 25000;
  await together(8, async () => {
    while (Date.now() < end) {
      const name = `n${names++}`, home = pick(['b', 'c']), how = pick(['socket', 'http', 'auth']), readers = await together(4, () => open(name, reader, pick([home, how === 'auth' ? home : 'a'])));
      if ((await together(3, () => open(name, writer, 'nowhere'))).some(Boolean)) defect(`a socket for a region that does not exist was accepted on ${name}`);
      let acknowledged = 0, isDone = false;
      const reading = together(4, async i => {
        for (; !isDone; await sleep(10)) {
          const least = acknowledged, { value, error } = i === 0 && how === 'auth' ? {} : await readers[i].ask(RINGS);
          if (value < least || (error && !error.retryable)) defect(`a reader of ${name} got ${value ?? error.code} after ${least} rings`);
        }
      });
      const noise = together(2, async () => { await sleep(below(30)); (await open(name, writer, 'nowhere'))?.socket.close(); });
      await sleep(below(30));
      const member = how === 'socket' ? await open(name, writer, home) : readers[0];
      if (!member) defect(`a writer for region ${home} was refused on ${name}`);
      if (how === 'auth') member.ask({ t: 'auth', token: writer });
      for (let i = 1; i <= 3; i++) {
        const headers = { ...bearer(writer), 'Tenure-Home': home, 'Idempotency-Key': newKey() };
        acknowledged = how === 'http' ? await must(request(pick(cluster.nodes), 'POST', `/v1/objects/bell/${name}/ring`, { headers, body: '{"millis":0}' })) : (await member.ask(RING)).value;
        if (acknowledged !== i) throw new Error(`ring ${i} of ${name} gave ${acknowledged}`);
      }
      if (!await until(10, () => readers.every(it => `${it.events}` === '1,2,3'))) defect(`the readers of ${name} got ${readers.map(it => `[${it.events}]`)}`);
      isDone = true;
      await Promise.all([reading, noise]);
      const found = (await must(cluster.admin('GET', `objects/bell/${name}`))).home;
      if (found !== home) defect(`${name} was first written by ${how} for region ${home}, and lives in ${found}`);
      for (const it of [...readers, member]) it.socket.close();
    }
  });
  say(`${names} names were placed as asked`);

  await must(request(b, 'POST', '/v1/objects/bell/busy/ring', { headers: { ...bearer(writer), 'Idempotency-Key': newKey() }, body: '{"millis":0}' }));
  const seen = { applied: 0, forbidden: 0, shed: 0 };
  end = Date.now() + 30000;
  const crowd = together(20, async () => {
    for (const { ask } = await open('busy', writer); Date.now() < end; await sleep(12)) ask({ ...RING, args: { millis: 1 } });
  });
  const toggling = together(10, async () => {
    for (const { ask } = await open('busy', reader); Date.now() < end; await sleep(200)) {
      let last = 0;
      const rounds = Array.from({ length: 6 }, () => {
        const mayWrite = below(2) === 1;
        return Promise.all([mayWrite, ask({ t: 'auth', token: token('ann', `${mayWrite ? 'write' : 'read'}:*/* read:x/${below(1e9)}`) }, below(2)), ask(RING, !below(3))]);
      });
      for (const [mayWrite, auth, { value, error }] of await Promise.all(rounds)) {
        if (auth.error) throw new Error(`a token got ${auth.error.code}`);
        if (!error?.retryable && mayWrite === Boolean(error)) defect(`a write under a ${mayWrite ? 'writer' : 'reader'}'s token got ${value ?? error.code}`);
        if (value <= last) defect(`a socket's writes applied out of order`);
        last = value ?? last;
        seen[!error ? 'applied' : error.retryable ? 'shed' : 'forbidden']++;
      }
    }
  });
  if (!control) { await sleep(12000); say('kill b'); await b.kill(); }
  await Promise.all([crowd, toggling]);
  return `all was as it should be: ${JSON.stringify(seen)}`;
});
