// Guards a fix: `deploy --forget` by itself keeps the running code's shape. A host that waits with a changed --app must get in all the same, while the other hosts still run the former code.
// The same goes for a host whose jar is replaced while it runs (--control).
const fs = require('fs');
const { check, defect, control, until, Cluster, THREE_NODES, QUICK, mustOperate, javaJar, request } = require('./lib/commands');

const source = member => `public class Till extends DurableObject { record Sum(long ${member}) {} private final Cell<Sum> sum = cell("sum", new Sum(0)); @ReadOnly public Sum show() { return sum.get(); } }`;

check(async () => {
  const first = await javaJar('Till', source('euros')), second = await javaJar('Till', source('cents')), own = `${first}.own.jar`;
  const { a, b } = await Cluster.start(THREE_NODES, { apps: [first], flags: QUICK });
  const logHas = text => fs.readFileSync(`${b.data}.log`, 'utf8').includes(text);
  await b.kill('SIGTERM');
  fs.copyFileSync(control ? first : second, own);
  b.start({ apps: [own], flags: [...QUICK, '--reload'] });
  if (control) {
    await b.ready();
    fs.copyFileSync(second, own);
  }
  await until(60, () => logHas('would not be certain'), 'the refusal');
  await mustOperate(a, ['deploy', '--forget', 'till.sum']);
  if (control) fs.utimesSync(own, new Date(), new Date());
  const isIn = control ? () => logHas('Reloaded the application') : async () => (await request(b, 'GET', '/readyz')).status === 200;
  if (!await until(60, isIn)) defect('the host still refuses its code');
  return 'the host runs its code';
});
