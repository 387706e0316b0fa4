// Happens: clients each pass 300 KB through a chain of three objects of their own. The first turns fill the host's budget for calls, so the second ones, for which they wait, are turned away until the first time out. Almost nothing succeeds while the load lasts.
// Should: the excess gets 429, and the host serves at about its capacity. With --control the chains have two objects, so no call is nested.
const path = require('path');
const { check, defect, control, say, sleep, request, newKey, Cluster, THREE_NODES, jar } = require('../lib');
const { CLIENTS = 400, LENGTH = 300000, HEAP = '512m', TREE = '.' } = process.env;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--cache-bytes=50000000', '--rtt=a-b=30,a-c=80,b-c=150'];
  const { a, nodes } = await Cluster.start(THREE_NODES, { tree: TREE, heap: HEAP, flags, apps: [await jar(path.resolve(__dirname, 'types/Relay.java'), TREE)] });
  let clients = 0, answers = {};
  async function client(i) {
    await sleep(Math.random() * 2000);
    const body = JSON.stringify({ name: `r${i}`, hops: control ? 1 : 2, length: Number(LENGTH) });
    for (let key = newKey(); ;) {
      const answer = await request(a, 'POST', `/v1/objects/relay/r${i}/upload`, { body, headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
      answers[answer.status] = (answers[answer.status] ?? 0) + 1;
      if (answer.status && !answer.body?.retryable) key = newKey();
      if (answer.status !== 200) await sleep(1000 + Math.random() * 1000);
    }
  }
  const watch = async (count, seconds) => {
    while (clients < count) client(clients++);
    answers = {};
    await sleep(seconds * 1000);
    say(`${clients} clients, ${seconds} s: ${JSON.stringify(answers)}`);
    return (answers[200] ?? 0) / seconds;
  };
  await watch(40, 10);
  const before = await watch(40, 10);
  if (before < 10) throw new Error('the machine is too slow');
  await watch(Number(CLIENTS), 15);
  const after = await watch(Number(CLIENTS), 25), rates = `${after.toFixed(1)} calls a second succeed with ${clients} clients, and ${before.toFixed(1)} did with 40`;
  if (nodes.some(it => !it.alive)) throw new Error(`a node has ended: ${nodes.find(it => !it.alive).lastWords}`);
  return after < before / 4 ? defect(rates) : rates;
});
