// Happens: in a cluster whose links have TLS, a turn crashes its JVM, and the edge takes it to one host after another.
// Should: one host ends, and status names the object. (With --control the code only sleeps.)
const { check, defect, control, sleep, tmp, jar } = require('./lib');
const { secured, call } = require('../lib/secured');

check(async () => {
  process.env.JAVA_TOOL_OPTIONS = `-XX:ErrorFile=${tmp}/crash-%p.log -XX:-CreateCoredumpOnCrash`;
  const all = 'edge,host,store,coordinator', apps = [await jar(`${__dirname}/../hosts/types/Hazard.java`)];
  const cluster = await secured({ a9: 'edge', a: all, b: all, c: all }, { links: true, apps, flags: ['--warm-up=false'] });
  await call(cluster.a9, 'hazard/bad/work', { millis: 0 });
  await sleep(3000);
  await call(cluster.a9, 'hazard/bad/write', { how: control ? 'PT0.1S' : 'crash' }, 12);
  const dead = cluster.nodes.filter(node => !node.alive).map(node => node.id);
  if (dead.length > (control ? 0 : 1)) defect(`${dead} have ended`);
  const named = (await cluster.admin('GET', 'status')).body.problems.filter(line => line.includes('hazard/bad are held back'));
  if (dead.length > named.length) defect(`${dead} has ended, and status names nothing`);
  return `${dead.length} nodes have ended. ${named}`;
});
