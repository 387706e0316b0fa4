// Happens: a crowd's turns wait for one busy callee, with 300 KB each. Their host then refuses another method's turns, which pass 50 KB to idle callees, and those objects take no write for over 10 s.
// Should: a flood on some objects does not keep the others from taking writes for 10 s. With --control the crowd passes 1 KB.
const path = require('path');
const { check, defect, control, say, sleep, together, request, newKey, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { CROWD = 600, TREE = '.', SECONDS = 50 } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--rtt=a-b=30,a-c=150,b-c=80'];
  const { a, c } = await Cluster.start(THREE_NODES, { tree: TREE, flags, apps: [await jar(path.resolve(__dirname, 'types/Buyer.java'), TREE)] });
  await must(write(c, 'buyer/hot/take'));
  await together(Number(CROWD), i => must(write(a, `buyer/crowd${i}/take`)));
  let counts = {}, longest = 0;
  const since = [];
  async function caller(kind, call, args, i) {
    for (let key = newKey(); ;) {
      if (kind === 'other') since[i] ??= Date.now();
      const answer = await request(a, 'POST', `/v1/objects/buyer/${call}`, { body: JSON.stringify(args), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
      counts[`${kind} ${answer.status}`] = (counts[`${kind} ${answer.status}`] ?? 0) + 1;
      if (answer.status && !answer.body?.retryable) key = newKey();
      if (kind === 'other') longest = Math.max(longest, Date.now() - since[i]);
      if (kind === 'other' && answer.status === 200) since[i] = undefined;
      await sleep(1000 + Math.random() * 200);
    }
  }
  const watch = async () => { counts = {}; await sleep(10000); say(`${JSON.stringify(counts, Object.keys(counts).sort())}, the others' longest wait ${longest} ms`); };
  for (let i = 0; i < 10; i++) caller('other', `other${i}/archive`, { item: `item${i}`, length: 50000 }, i);
  await watch();
  longest = 0;
  const args = { item: 'hot', length: control ? 1000 : 300000 };
  for (let i = 0; i < CROWD; i++) sleep(Math.random() * 5000).then(() => caller('crowd', `crowd${i}/review`, args));
  for (let s = 0; s < SECONDS; s += 10) await watch();
  const figures = `an unrelated object's write waited ${Math.round(longest / 1000)} s`;
  return longest > 15000 ? defect(figures) : figures;
}, 400);
