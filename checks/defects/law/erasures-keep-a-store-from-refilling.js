// Happens: nothing known. An emptied store fetches a shard over a slow link, while an object is erased every two seconds and each erasure cuts the logs.
// Should: it catches up about as soon as without them, and can stand in for a peer. With --control nothing is erased.
const { randomBytes } = require('crypto');
const { check, defect, control, say, until, together, Cluster, THREE_NODES, request, write, must, show } = require('../lib');

const SHARD_MB = 20, PATIENCE_S = 130;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '512m', relayed: true }), { a, b, c } = cluster;
  await together(4, async i => { for (let n = 0; n < SHARD_MB; n++) await must(write(a, `register/r${i}-${n}/set`, { value: randomBytes(187500).toString('base64') })); });
  await must(write(a, 'counter/x/add', { by: 1 }));
  let erased = 0;
  const erase = () => request(a, 'POST', '/v1/admin/erasures', { body: JSON.stringify({ objects: [`counter/person-${erased++}`] }) });
  const { round } = await must(erase());
  await until(60, async () => (await cluster.admin('GET', `erasures/${round}`)).body?.waitingFor === null, 'the first erasure');

  await c.kill();
  c.wipe();
  cluster.bytesPerSecond = 1e6;
  if (!control) setInterval(erase, 2000);
  const began = Date.now();
  c.start();
  if (!await until(PATIENCE_S, async () => (await request(c, 'GET', '/readyz', { timeout: 2000 })).status === 200
    && (await cluster.admin('GET', 'status')).body?.problems.length === 0)) {
    say((await cluster.admin('GET', 'status')).body?.problems);
    say(require('fs').readFileSync(`${c.data}.log`, 'utf8').slice(-2500));
  }
  const seconds = Math.round((Date.now() - began) / 1000);
  await b.kill();
  const answer = await write(a, 'counter/x/add', { by: 1 }, { seconds: 10 });
  if (answer.body !== 2) defect(`${seconds} s after its disk was emptied, c cannot stand in for b: ${show(answer)}`);
  return `c stood in for b after ${seconds} s`;
});
