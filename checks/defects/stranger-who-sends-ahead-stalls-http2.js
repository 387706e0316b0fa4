#!/usr/bin/env node
// Happens: while a stranger's 100 connections send requests ahead, an honest client's HTTP/2 connection to that edge gets no answers until the attack ends.
// Calls over HTTP/1.1 are served as usual. Should: no call waits for 10 s. With --control there is no attack.
const { fork } = require('child_process'), http2 = require('http2'), path = require('path');
const { check, defect, control, children, sleep, Cluster, THREE_NODES, jar, write, must, newKey } = require('./lib');

check(async () => {
  const apps = [await jar('../../outside/Ledger.java'), await jar('../../outside/further/types/Sundry.java')];
  const { c } = await Cluster.start(THREE_NODES, { apps, heap: '2g', flags: ['--partitions', '1', '--rtt', 'a-b=30,a-c=80,b-c=150'] });
  await must(write(c, 'counter/x/add', { by: 1 }));
  const session = http2.connect(`http://127.0.0.1:${c.http}`).on('error', () => {}), longest = { h1: 0, h2: 0 }, calls = [];
  const overHttp2 = () => new Promise(resolve => session.request({ ':method': 'POST', ':path': '/v1/objects/counter/x/add', 'content-type': 'application/json', 'idempotency-key': newKey() })
    .on('error', resolve).on('close', resolve).resume().end('{"by":1}'));
  const time = async (how, call) => { const began = Date.now(); await call; longest[how] = Math.max(longest[how], Date.now() - began); };
  await overHttp2();
  if (!control) children.push(fork(path.join(__dirname, '../outside/further/attacker.js'), ['send-ahead', c.http, c.port]));
  for (const end = Date.now() + 22000; Date.now() < end; await sleep(55)) calls.push(time('h2', overHttp2()), time('h1', write(c, 'counter/x/add', { by: 1 })));
  await Promise.all(calls);
  const waits = `calls waited for up to ${longest.h2} ms over HTTP/2, and ${longest.h1} ms over HTTP/1.1`;
  if (longest.h2 > 10000) defect(waits);
  return waits;
});
