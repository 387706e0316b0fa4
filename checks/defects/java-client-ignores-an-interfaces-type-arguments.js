// Happens: through an interface that extends Table<Long, Long>, the Java client gives a Map<Long, Long> whose keys are strings. So an acknowledged entry is not found.
// Should: a result has the types that the interface declares, or the interface is refused. With --control the interface declares the methods itself.
const run = require('util').promisify(require('child_process').execFile), path = require('path');
const { check, defect, control, tmp, jar, Cluster, THREE_NODES } = require('./lib');
const { java } = require('./lib/clients');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Stock.java')] }), classPath = `tools/target/lib/*:${tmp}`;
  await run(`${java()}c`, ['-parameters', '-cp', classPath, '-d', tmp, path.join(__dirname, 'lib/StockCalls.java')]);
  const { stdout } = await run(java(), ['-Xmx256m', '-cp', classPath, 'StockCalls', `http://127.0.0.1:${a.http}`, String(control)]);
  if (stdout !== '3' && (control || stdout !== 'refused')) defect(`put(7, 3) was acknowledged, and all().get(7) is ${stdout}`);
  return `all().get(7) is ${stdout}`;
});
