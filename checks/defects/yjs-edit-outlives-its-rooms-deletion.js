// Happens: a room is deleted while an author types. An edit that was on its way is stored after the deletion, although it rests on text that is gone. Every later client puts it aside for ever, and a follower that reconnects offers it back and is closed with 4403.
// Should: the deleted room holds no edit without what that rests on, and a follower that never edits goes on following. (--control: the author pauses before the deletion.)
const { execFileSync } = require('child_process'), fs = require('fs');
const { check, defect, control, tmp, sleep, until, say, Cluster, THREE_NODES, request, must } = require('./lib');
const { editor } = require('./lib/yjs');

const ROOMS = 5, ADMIN = 'admin-0123456789abcdef0123456789abcdef', headers = { Authorization: `Bearer ${ADMIN}` };

check(async () => {
  fs.writeFileSync(`${tmp}/secret`, `${'0123456789abcdef'.repeat(4)}\n`, { mode: 0o600 });
  fs.writeFileSync(`${tmp}/admin`, `${ADMIN}\n`, { mode: 0o600 });
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--jwt-secret-file', `${tmp}/secret`, '--admin-token-file', `${tmp}/admin`] });
  const token = scope => ({ access_token: execFileSync('./tenure', ['token', '--secret-file', `${tmp}/secret`, '--subject', scope, '--scope', `${scope}:yjs/*`], { encoding: 'utf8' }).trim() });
  const writes = token('write'), reads = token('read');
  let orphans = 0, thrownOut = 0;
  for (let number = 0; number < ROOMS; number++) {
    const room = `paper${number}`, author = await editor(a, room, writes);
    const typing = setInterval(() => author.text.insert(author.text.length, 'x'), 5);
    author.provider.on('connection-close', () => { clearInterval(typing); author.provider.shouldConnect = false; });
    await sleep(1500);
    if (control) { clearInterval(typing); await sleep(1000); }
    await must(request(b, 'DELETE', `/v1/admin/objects/yjs/${room}`, { headers }));
    await until(10, () => !author.provider.shouldConnect, "the author's socket to be closed");
    await sleep(500);

    // The room is used afresh. Its follower loses its connection once.
    const next = await editor(b, room, writes), follower = await editor(b, room, reads);
    next.text.insert(0, 'a new beginning');
    await until(10, () => follower.text.length, 'the text to arrive');
    let closed;
    follower.provider.on('connection-close', event => { if (event?.code >= 4400) { closed = event; follower.provider.shouldConnect = false; } });
    follower.provider.ws.terminate();
    await sleep(2000);
    const hasOrphan = Boolean(next.doc.store.pendingStructs);
    say(`${room}: ${hasOrphan ? 'a new client has put an edit aside' : 'clean'}; the follower ${closed ? `got ${closed.code}: ${closed.reason}` : 'follows'}`);
    orphans += hasOrphan;
    thrownOut += Boolean(closed);
  }
  if (orphans || thrownOut) defect(`${orphans} of ${ROOMS} deleted rooms kept an edit without the text that it rests on, and ${thrownOut} followers that made no edit were closed for good`);
  return 'the deleted rooms were empty, and their followers went on following';
});
