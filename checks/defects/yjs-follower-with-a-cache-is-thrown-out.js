// Happens: a follower loads its own cache of the room just after its socket has opened, as y-indexeddb does. Yjs sends that as an update, and the follower is closed with 4403.
// Should: a follower is closed only for an insertion that the room lacks (docs/yjs.md). (--control: the cache is loaded before the socket opens.)
const { execFileSync } = require('child_process'), fs = require('fs');
const { check, defect, control, tmp, sleep, until, Cluster, THREE_NODES } = require('./lib');
const { npm, editor, openEditor } = require('./lib/yjs');

check(async () => {
  const Y = npm('yjs');
  fs.writeFileSync(`${tmp}/secret`, `${'0123456789abcdef'.repeat(4)}\n`, { mode: 0o600 });
  fs.writeFileSync(`${tmp}/admin`, 'admin-0123456789abcdef0123456789abcdef\n', { mode: 0o600 });
  const { a, b } = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1', '--jwt-secret-file', `${tmp}/secret`, '--admin-token-file', `${tmp}/admin`] });
  const token = scope => ({ access_token: execFileSync('./tenure', ['token', '--secret-file', `${tmp}/secret`, '--subject', scope, '--scope', `${scope}:yjs/*`], { encoding: 'utf8' }).trim() });
  const reads = token('read'), author = await editor(a, 'paper', token('write')), firstVisit = await editor(b, 'paper', reads);
  author.text.insert(0, 'hello');
  await until(10, () => firstVisit.text.length, 'the text to arrive');
  const cache = Y.encodeStateAsUpdate(firstVisit.doc), closes = [];

  for (let visit = 0; visit < 5; visit++) {
    const { doc, provider } = openEditor(b.http, 'paper', reads), load = () => Y.applyUpdate(doc, cache, 'cache');
    if (control) load(); else provider.on('status', ({ status }) => status === 'connected' && queueMicrotask(load));
    provider.on('connection-close', event => { if (event?.code >= 4400) { closes.push(event); provider.shouldConnect = false; } });
    await sleep(1000);
  }
  if (closes.length) defect(`${closes.length} of 5 followers that held only what the room had sent them were closed with ${closes[0].code}: ${closes[0].reason}`);
  return 'the followers went on following';
});
