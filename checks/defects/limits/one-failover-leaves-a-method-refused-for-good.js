// Happens: clients and other objects both call a method that makes calls. One failover makes the objects' calls time out once. From then on every client's call of that method gets 429, on any object of a sound host, while the objects' calls succeed again.
// Should: the clients' calls are served within 10 s of the crash. With --control no host crashes.
const path = require('path');
const { check, defect, control, say, sleep, together, request, newKey, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { PARENTS = 70, ACCOUNTS = 18, TREE = '.', SECONDS = 60 } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--rtt=a-b=30,a-c=150,b-c=80'];
  const { a, c, c1 } = await Cluster.start({ ...THREE_NODES, c1: 'host' }, { tree: TREE, flags, apps: [await jar(path.resolve(__dirname, 'types/Team.java'), TREE)] });
  await sleep(5000);
  await together(Number(ACCOUNTS), i => must(write(c, `team/account${i}/open`)));
  await together(Number(PARENTS), i => Promise.all([`parent${i}`, `child${i}`].map(name => must(write(a, `team/${name}/open`)))));
  let counts = {}, last = '';
  const servedAt = [];
  async function caller(kind, call, args, pause, served) {
    for (let key = newKey(); ;) {
      const answer = await request(a, 'POST', `/v1/objects/team/${call}`, { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
      counts[`${kind} ${answer.status}`] = (counts[`${kind} ${answer.status}`] ?? 0) + 1;
      if (answer.status && !answer.body?.retryable) key = newKey();
      if (answer.status === 200) served?.(); else if (served) last = answer.text;
      await sleep(answer.status === 200 ? pause : 1000 + Math.random() * 1000);
    }
  }
  for (let i = 0; i < PARENTS; i++) sleep(Math.random() * 4000 + (i < 25 ? 0 : 15000)).then(() => caller('parent', `parent${i}/close`, { team: `child${i}`, accounts: Number(ACCOUNTS) }, 0));
  for (let i = 0; i < 6; i++) caller('client', `own${i}/book`, { accounts: 1 }, 2000, () => servedAt[i] = Date.now());
  const watch = async () => { counts = {}; await sleep(10000); say(JSON.stringify(counts, Object.keys(counts).sort())); return counts; };
  await watch(); await watch(); await watch();
  const before = await watch();
  if (before['client 429'] || !(before['parent 200'] > PARENTS)) throw new Error('the machine is too slow');
  if (!control) { await c1.kill(); say('one of the two hosts of the accounts has crashed'); }
  let after;
  for (let s = 0; s < SECONDS; s += 10) after = await watch();
  const waits = servedAt.map(at => Math.round((Date.now() - at) / 1000));
  if (!(after['parent 200'] > PARENTS)) throw new Error('the parents have not recovered');
  return waits.some(it => it > 30) ? defect(`the clients were last served ${waits.join(', ')} s ago, and get ${last}`) : 'the clients are served';
}, 400);
