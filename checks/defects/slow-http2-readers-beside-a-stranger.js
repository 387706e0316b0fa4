// Happens: nothing so far. Honest HTTP/2 connections, some of which read large answers slowly, write while a stranger leaves its streams unread.
// Should: each answer is its stream's own and whole, a refused stream has applied nothing, and all is served again after the attack.
const http2 = require('http2'), path = require('path'), { fork } = require('child_process'), { once } = require('events');
const { check, defect, control, children, say, sleep, together, Cluster, THREE_NODES, jar, read, must, newKey } = require('./lib');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], apps: [await jar('Parrot.java')] }), { a } = cluster;
  const outcomes = new Map(), tally = {}, sessions = [];
  let phase = 'warm', words = 0;

  function tell(client, times, pauseMs) {
    if (!sessions[client] || sessions[client].closed || sessions[client].destroyed) sessions[client] = http2.connect(`http://127.0.0.1:${a.http}`).on('error', () => {});
    const word = `w${words++}.`, began = Date.now(), row = tally[`${phase}, ${client < 3 ? 'prompt' : 'slow'} readers`] ??= { longestMs: 0 };
    const stream = sessions[client].request({ ':method': 'POST', ':path': `/v1/objects/parrot/p${client}/tell`, 'content-type': 'application/json', 'idempotency-key': newKey() });
    let status, text = '';
    const timer = setTimeout(() => stream.destroy(new Error('no answer')), 30000);
    stream.on('response', head => { status = head[':status']; setTimeout(() => stream.on('data', data => text += data), pauseMs); });
    stream.on('error', () => {}).end(JSON.stringify({ word, times }));
    return new Promise(resolve => stream.on('close', () => {
      clearTimeout(timer);
      const outcome = stream.rstCode === 7 ? 'refused' : stream.rstCode ? `reset ${stream.rstCode}` : status ?? 'cut';
      if (outcome === 200 && text !== `"${word.repeat(times)}"`) defect(`${word} got ${text.length} bytes: ${text.slice(0, 40)}`);
      outcomes.set(word, outcome);
      row[outcome] = (row[outcome] ?? 0) + 1;
      row.longestMs = Math.max(row.longestMs, Date.now() - began - pauseMs);
      resolve();
    }));
  }

  const load = together(6, client => together(6, async worker => {
    for (; phase; await sleep(200)) await (client >= 3 && worker === 0 ? tell(client, 30000, 1500) : tell(client, 3, 0));
  }));
  await sleep(15000);
  for (let i = 0; i < 2; i++) {
    phase = 'attack';
    const attacker = control ? null : fork(path.join(__dirname, '../outside/further/attacker.js'), ['unread-http2', a.http, a.port]);
    if (attacker) children.push(attacker);
    await (attacker ? once(attacker, 'exit') : sleep(20000));
    phase = 'recovery';
    await sleep(5000);
  }
  phase = 'after';
  await sleep(8000);
  phase = null;
  await load;
  for (const [when, row] of Object.entries(tally)) say(`${when}: ${JSON.stringify(row)}`);

  const heard = Object.assign({}, ...await together(6, client => must(read(cluster.b, `parrot/p${client}/heard`))));
  for (const [word, outcome] of outcomes) {
    const times = heard[word] ?? 0;
    if (times > 1 || (outcome === 200 && !times) || (outcome === 'refused' && times)) defect(`${word} got ${outcome}, and applied ${times} times`);
  }
  for (const [when, row] of Object.entries(tally)) if (when.startsWith('after') && Object.keys(row).length > 2) defect(`${when} were still not served`);
  return `${outcomes.size} streams had the effects that their answers said`;
});
