// Happens: all three hosts are paused alike, for 300 ms in every 420. Two of them stand aside and fail /readyz, and the third, which is just as late, gets every region's objects.
// Should: objects "move only to hosts that are less late and have room. If all are overloaded, nothing moves" (docs/failures.md).
const { check, defect, control, sleep, say, request, Cluster, THREE_NODES } = require('../lib');
const { Writers, writeAll, RTT } = require('../lib/outage');
const { hall, throttle } = require('./late');

check(async () => {
  const c = await Cluster.start(THREE_NODES, { apps: [await hall()], flags: ['--warm-up=false', ...RTT] });
  const name = node => i => `hall/${node.id}${i % 300}/add`;
  await Promise.all(c.nodes.map(node => writeAll(node, 300, 30, name(node), '{}')));
  const loads = c.nodes.map(node => Writers.load(node, 100, 400, name(node), '{}'));
  await sleep(15000);
  if (!control) for (const node of c.nodes) { throttle(node, 300, 120); await sleep(Math.random() * 100); }
  const aside = new Set();
  let most = 0;
  for (let i = 0; i < 6; i++) {
    const since = Date.now();
    for (; Date.now() - since < 8000; await sleep(500)) {
      const answers = await Promise.all(c.nodes.map(node => request(node, 'GET', '/readyz')));
      const now = c.nodes.filter((_, at) => answers[at].text.includes('leaves its objects'));
      now.forEach(node => aside.add(node.id));
      most = Math.max(most, now.length);
    }
    say(loads.map((load, at) => `${c.nodes[at].id}: ${load.summary(since)}`).join('; '));
  }
  if (aside.size) defect(`[${[...aside].sort()}] stood aside for hosts that were just as late, ${most} at a time`);
  return 'no host stood aside';
});
