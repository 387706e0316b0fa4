// Happens: one client asks for a report with too many far calls, and it times out. The host then admits only a few turns of that method at a time, so 100 other clients, each of its own object, mostly get 429 for as long as they go on.
// Should: a host with room turns nothing away. With --control nobody asks for the large report.
const path = require('path');
const { check, defect, control, say, sleep, together, request, write, must, show, newKey, Cluster, THREE_NODES, jar } = require('../lib');
const { TREE = '.' } = process.env, CLIENTS = 100;

check(async () => {
  const flags = ['--partitions', '1', '--warm-up=false', '--rtt=a-b=30,a-c=150,b-c=80'];
  const { a, c } = await Cluster.start(THREE_NODES, { tree: TREE, heap: '512m', flags, apps: [await jar(path.resolve(__dirname, 'types/Report.java'), TREE)] });
  const sum = (name, count, key = newKey()) => request(a, 'POST', `/v1/objects/report/${name}/sum`, { body: JSON.stringify({ count }), headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
  await together(60, i => must(write(c, `report/account${i}/open`)));
  await together(CLIENTS, i => must(write(a, `report/r${i}/sum`, { count: 2 })));
  if (!control) say(`the large report: ${show(await sum('large', 60))}`);
  const answers = { 200: 0, 429: 0 }, end = Date.now() + 40000;
  await together(CLIENTS, async i => {
    for (let key = newKey(); Date.now() < end;) {
      const { status } = await sum(`r${i}`, 12, key);
      answers[status] = (answers[status] ?? 0) + 1;
      if (status === 200) key = newKey(); else await sleep(1000 + Math.random() * 1000);
    }
  });
  return answers[429] > answers[200] ? defect(`the others got ${JSON.stringify(answers)} in 40 s`) : JSON.stringify(answers);
});
