// Happens: a backup goes through a balancer one of whose two nodes is dead. A replica declines, the fetch of the map fails, and it asks that replica again until its patience ends.
// Should: it turns to the other replicas, which are a quorum. (With --control it goes straight to a node. TREE names another build of the command, and WAYS other cases.)
const { check, defect, control, tmp, children, say, sleep, Cluster, THREE_NODES, write, must } = require('./lib');
const { urlOf } = require('./lib/backups');
const http = require('http'), path = require('path'), { once } = require('events'), { spawn } = require('child_process');

const { TREE = '.', WAYS = control ? 'direct' : 'balancer' } = process.env;

/** Gives its requests to the nodes in turn. */
async function proxyTo(nodes, timeout) {
  let turn = 0;
  const server = http.createServer((incoming, outgoing) => {
    const { method, url, headers } = incoming, fail = status => outgoing.headersSent || outgoing.writeHead(status).end();
    const onward = http.request({ host: '127.0.0.1', port: nodes[turn++ % nodes.length].http, method, path: url, headers, timeout, agent: false }, answer => answer.pipe(outgoing.writeHead(answer.statusCode)));
    incoming.pipe(onward.on('timeout', () => { fail(504); onward.destroy(); }).on('error', () => fail(502)));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return `http://127.0.0.1:${server.address().port}`;
}

async function run(tree, ...args) {
  const began = Date.now(), child = spawn(`${tree}/tenure`, args, { stdio: ['ignore', 'pipe', 'pipe'], env: { ...process.env, JDK_JAVA_OPTIONS: '-XX:TieredStopAtLevel=1' } });
  let output = '';
  children.push(child);
  for (const stream of [child.stdout, child.stderr]) stream.on('data', data => output += data);
  const [exit] = await once(child, 'close');
  return { exit, text: `exit ${exit} after ${Math.round((Date.now() - began) / 1000)} s: ${output.trim().split('\n').at(-1).slice(0, 200)}` };
}

check(async () => {
  const cluster = await Cluster.start({ a1: 'edge', a: THREE_NODES.a, b: THREE_NODES.b, c: THREE_NODES.c }, { flags: ['--partitions', '1'], heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, a1, b } = cluster, found = [];
  await must(write(b, 'counter/x/add', { by: 1 }));
  const urls = { direct: urlOf(a1), listed: `${urlOf(a)},${urlOf(b)}`, impatient: await proxyTo([a1], 5000), balancer: await proxyTo([a1, a], 60000) };
  let serial = 0;
  async function backUp(how, ways) {
    await sleep(3000);
    await must(write(b, 'counter/x/add', { by: 1 }));
    for (const tree of TREE.split(',')) for (const way of ways) {
      const { exit, text } = await run(tree, 'backup', path.join(tmp, `backup${serial++}`), '--url', urls[way], '--patience', '20s');
      say(`${tree}, ${how}, ${way}: ${text}`);
      if (exit) found.push(`${way}: ${text}`);
    }
  }
  a.child.kill('SIGSTOP');
  await backUp('a is frozen', WAYS.split(',').filter(way => way !== 'balancer'));
  await a.kill();
  await backUp('a is dead', WAYS.split(',').filter(way => way !== 'impatient'));
  if (found.length) defect(found.join('; '));
  return 'every backup got past the replica';
});
