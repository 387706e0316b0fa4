// Happens: one object keeps all of its host's free file descriptors in a static field. The node's replicas fail, and nothing frees the descriptors.
// Should: the host frees them by loading the jars afresh. (With --control the object only sleeps.)
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, defect, control, say, until, write, show } = require('./lib');
const { start } = require('./lib/hazards');

check(async () => {
  const { a, b, c, a9: edge } = await start(), pids = [a, b, c].map(node => `${node.child.pid}`);
  for (const pid of pids) execFileSync('prlimit', ['--pid', pid, '--nofile=2000:']);
  say(`the leak got ${show(await write(edge, 'hazard/bad/write', { how: control ? 'PT0.1S' : 'descriptors' }))}`);
  const mostOpen = () => Math.max(...pids.map(pid => fs.readdirSync(`/proc/${pid}/fd`).length));
  if (await until(30, () => mostOpen() < 1000)) return 'every node has descriptors to spare';
  defect(`30 s later a node still uses ${mostOpen()} of its 2,000 descriptors`);
});
