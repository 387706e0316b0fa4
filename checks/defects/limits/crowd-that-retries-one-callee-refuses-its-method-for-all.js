// Happens: a crowd's turns wait for one busy callee, catch the timeout and try again. Their host takes that for its own overload, and admits four turns of that method. Other objects, whose callees are idle, get 429 while the crowd lasts.
// Should: a flood on some objects does not keep the others from taking writes for 10 s. With --control each turn waits once for 10 s, in place of five times for 2 s.
const path = require('path');
const { check, defect, control, say, sleep, together, request, newKey, write, must, Cluster, THREE_NODES, jar } = require('../lib');
const { CROWD = 200, TREE = '.', SECONDS = 50 } = process.env;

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
  for (let i = 0; i < 10; i++) caller('other', `other${i}/buy`, { item: `item${i}`, tries: 1, millis: 2000 }, i);
  await watch();
  longest = 0;
  const args = { item: 'hot', tries: control ? 1 : 5, millis: control ? 10000 : 2000 };
  for (let i = 0; i < CROWD; i++) sleep(Math.random() * 5000).then(() => caller('crowd', `crowd${i}/buy`, args));
  for (let s = 0; s < SECONDS; s += 10) await watch();
  const figures = `an unrelated object's write waited ${Math.round(longest / 1000)} s`;
  return longest > 15000 ? defect(figures) : figures;
}, 400);
