// Happens: nothing so far. a1 and b1 are the only voters, c1 drains, and its successor c2 dies. c1 comes back with an empty disk, or with FAULT=pause wakes up, while writes go on.
// Should: c1 votes again, so that a1 may be lost with no acknowledged write.
const { check, defect, say, sleep, until, Cluster, write, read, must, show, request } = require('./lib');
const { outvoted, groupsAt } = require('./lib/voters');

const { FAULT = 'wipe' } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--shrink-after', '5s', '--repair-after', '30s'], FRONT = 'edge,host,coordinator';
  const cluster = await Cluster.start({ a: FRONT, b: FRONT, c: FRONT, a1: 'store', b1: 'store', c1: 'store' }, { flags, heap: '384m -XX:TieredStopAtLevel=1' });
  const { a, a1, c1 } = cluster;
  let total = 0, isWriting = true;
  const add = async () => { await must(write(a, 'counter/x/add', { by: 1 })); total++; };
  await add();
  if (FAULT === 'pause') c1.child.kill('SIGSTOP'); else await c1.kill();
  await outvoted(c1, a, 40);
  const writing = (async () => { for (; isWriting; await sleep(100)) await add(); })();

  say('c2 joins and dies, and c1 is drained');
  const c2 = cluster.add('c2', 'store').start();
  await until(40, async () => (await cluster.admin('GET', 'status')).text.includes('"c2"'), 'c2 to join');
  await c2.kill();
  await must(cluster.admin('POST', 'nodes/c1/drain'));
  await until(10, async () => (await groupsAt(a)).some(group => group.leaving === 'c1' && group.onlyVoters), 'a move to c2');
  if (FAULT === 'pause') c1.child.kill('SIGCONT'); else { c1.wipe(); c1.start(); }

  const shrunk = async () => (await groupsAt(a)).filter(group => group.onlyVoters);
  if (!await until(75, async () => !(await shrunk()).length)) defect(`two voters are left: ${JSON.stringify(await shrunk())}. c1: ${(await request(c1, 'GET', '/readyz')).text}`);
  say('three voters again. a1 is lost');
  await sleep(1000);
  isWriting = false;
  await writing;
  await a1.kill();
  const began = Date.now();
  await add();
  const ms = Date.now() - began, got = await read(a, 'counter/x/get');
  if (got.body !== total || ms > 10000) defect(`${total} was acknowledged, a read gets ${show(got)}, and a write took ${ms} ms`);
  return `all ${total} writes are there, and one took ${ms} ms after a1's loss`;
});
