// Happens: one object keeps all of its host's file descriptors in a static field. Other objects there can open no file from then on.
// Should: the host frees them by loading the jars afresh, or stands aside. (With --control the object only sleeps.)
const { execFileSync } = require('child_process');
const { check, defect, control, say, until, write, show } = require('./lib');
const { start } = require('./lib/hazards');

check(async () => {
  const cluster = await start(), edge = cluster.a9;
  for (const node of [cluster.a, cluster.b, cluster.c]) execFileSync('prlimit', ['--pid', `${node.child.pid}`, '--nofile=2000:']);
  say(`the leak got ${show(await write(edge, 'hazard/bad/write', { how: control ? 'PT0.1S' : 'descriptors' }))}`);
  if (await until(60, async () => (await write(edge, 'hazard/other/write', { how: 'file' })).status === 200)) return 'another object can open a file';
  defect(`a minute later another object can still open no file, and ${cluster.nodes.filter(node => !node.alive).length} nodes have ended`);
});
