#!/usr/bin/env node
// Happens: a cluster is restarted at other addresses, and two seeds dial each other within one round trip. Each is still looking for the other at its old
// address, so it turns the new one away, but counts the seed as met and never dials it again. If that befalls one node with both peers, nothing is served for good.
// Should: the nodes find each other. With --control the same links come up one direction after the other.
const net = require('net');
const { check, defect, control, sleep, until, say, Cluster, THREE_NODES, request, write, must, show } = require('./lib');

const ONE_WAY_MS = 75;

/** Passes connections on as a distant link would. Until `open` is called, they get nowhere. */
function link(from, to) {
  const waiting = new Set();
  let isOpen = false;
  function pass(caller) {
    const callee = net.connect({ host: '127.0.0.1', port: to, noDelay: true }).on('error', () => {});
    for (const [source, sink] of [[caller, callee], [callee, caller]]) {
      source.on('data', data => setTimeout(() => sink.write(data), ONE_WAY_MS)).on('close', () => setTimeout(() => sink.end(), ONE_WAY_MS));
    }
  }
  net.createServer({ noDelay: true }, caller => {
    caller.on('error', () => {});
    if (isOpen) return pass(caller);
    waiting.add(caller);
    setTimeout(() => waiting.delete(caller) && caller.destroy(), 1500);
  }).listen(from, '127.0.0.1');
  return { waiting, open() { isOpen = true; waiting.forEach(pass); waiting.clear(); } };
}

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions', '1'], heap: '512m' }), { nodes, a } = cluster;
  await must(write(a, 'counter/x/add', { by: 5 }));
  await sleep(3000);
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));

  say('all nodes start at new addresses. The old ones are silent, and the network comes up after the nodes');
  const links = nodes.map((node, i) => {
    net.createServer(socket => socket.on('error', () => {}).resume()).listen(node.port, '127.0.0.1');
    node.port = cluster.base + 20 + 2 * i;
    node.advertised = node.port + 1;
    return link(node.advertised, node.port);
  });
  nodes.forEach(node => node.start());
  await until(90, async () => (await Promise.all(nodes.map(node => request(node, 'GET', '/healthz')))).every(it => it.status === 200), 'the nodes to start');
  await sleep(8000);
  await until(30, () => links.every(it => it.waiting.size >= 2), 'each node to be dialled by both peers');
  for (const it of links) { it.open(); if (control) await sleep(4000); }

  const answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 75 });
  if (answer.body === 6) return 'the nodes found each other';
  for (const node of nodes) say(`${node.id}: ${(await request(node, 'GET', '/readyz')).text.slice(0, 400)}`);
  defect(`75 s after all links came up, a write gets ${show(answer)}`);
});
