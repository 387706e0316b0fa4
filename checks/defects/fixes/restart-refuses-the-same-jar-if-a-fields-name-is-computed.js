// Happens: a Java type computes a cell's name from a setting, as in "count-" + config("SEASON"). The operator changes the setting and restarts the nodes with the same jar. The hosts take that for a rename, refuse their --app, and serve no object of any type.
// Should: "Configuration is no part of a version" (docs/deploying.md), and the same jar starts again. (With --control the setting stays.)
const fs = require('fs');
const { check, defect, control, tmp, sleep, Cluster, THREE_NODES, SMALL, jar, write, must, show } = require('./lib');

check(async () => {
  const app = await jar(`public final class Score extends io.tenure.api.DurableObject {
    private final io.tenure.api.Cell<Long> points = cell("points-" + config("SEASON", "none"), 0L);
    public long add() { return points.update(n -> n + 1); } }`);
  const settings = `${tmp}/settings`;
  fs.writeFileSync(settings, 'SEASON=2026\n');
  const { a, nodes } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [app], flags: [...SMALL.flags, '--config-file', settings] });
  await must(write(a, 'score/ann/add'));
  await Promise.all(nodes.map(node => node.kill('SIGTERM')));
  if (!control) fs.writeFileSync(settings, 'SEASON=2027\n');
  nodes.forEach(node => node.start());
  await sleep(15000);
  const answer = await write(a, 'score/ann/add', {}, { seconds: 45 });
  if (answer.status !== 200) defect(`a call gets ${show(answer)}, and the log says: ${/The cell.*/.exec(fs.readFileSync(`${a.data}.log`, 'utf8'))?.[0]}`);
  return 'the same jar started again';
});
