// Happens: a socket's calls wait for admission to a busy object, and an "auth" frame that follows them takes effect at once. A write sent under a token that may only read is applied, and one sent under a token that may write gets 403.
// Should: a new token's scopes apply to the calls that follow it (docs/security.md). (--control: the object is not busy.)
const { once } = require('events');
const { check, defect, control, sleep, say, together, until, must, jar, THREE_NODES } = require('./lib');
const { secured, token, bearer, call } = require('./lib/secured');
const { npm } = require('./lib/yjs');

const SOCKETS = 10, SECONDS = 25;

check(async () => {
  const { a } = await secured(THREE_NODES, { apps: [await jar('Ledger.java')] }), WebSocket = npm('ws');
  const reader = token('ann', 'read:*/*'), writer = token('ann', 'write:*/*'), headers = bearer(writer);
  await must(call(a, 'ledger/x/note', { text: 'first', millis: 0 }));
  const end = Date.now() + SECONDS * 1000, seen = { right: 0, shed: 0, applied: 0, forbidden: 0 };

  // Together these send about twice what the object can serve.
  const crowd = together(control ? 0 : 20, async () => {
    const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/objects/ledger/x`, { headers });
    await once(socket, 'message');
    for (let id = 1; Date.now() < end; await sleep(12)) socket.send(JSON.stringify({ t: 'call', id: id++, method: 'note', args: { text: 'crowd', millis: 1 } }));
  });
  await together(SOCKETS, async () => {
    const socket = new WebSocket(`ws://127.0.0.1:${a.http}/v1/objects/ledger/x`, { headers: bearer(reader) }), answers = [];
    await once(socket, 'message');
    socket.on('message', text => { const frame = JSON.parse(text); answers[frame.id] = frame; });
    for (let id = 1, mayWrite = false; Date.now() < end; id += 3, mayWrite = !mayWrite, await sleep(200)) {
      socket.send(JSON.stringify({ t: 'call', id, method: 'count' }));
      socket.send(JSON.stringify({ t: 'call', id: id + 1, method: 'note', args: { text: mayWrite ? 'writer' : 'reader', millis: 0 } }));
      socket.send(JSON.stringify({ t: 'auth', id: id + 2, token: mayWrite ? reader : writer }));
      await until(20, () => answers[id] && answers[id + 1] && answers[id + 2], 'the answers');
      if (answers[id + 2].error) throw new Error(`a token was refused: ${answers[id + 2].error.code}`);
      const { error } = answers[id + 1];
      seen[error?.retryable ? 'shed' : mayWrite === !error ? 'right' : mayWrite ? 'forbidden' : 'applied']++;
    }
  });
  await crowd;

  const stored = (await must(call(a, 'ledger/x/all'))).filter(text => text === 'reader').length;
  say(JSON.stringify(seen));
  if (stored || seen.forbidden) defect(`${stored} writes that were sent under a reader's token are stored, and ${seen.forbidden} that were sent under a writer's were refused for good`);
  return `all ${seen.right} calls were judged by the token that they were sent under`;
});
