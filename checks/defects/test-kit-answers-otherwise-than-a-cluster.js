// In the test kit, an alarm that is tried again applies its call again, and half an emoji in an argument becomes "?".
// The kit should answer as a cluster does. --control compares only a plain argument.
const { execFileSync } = require('child_process');
const { check, defect, control, until, must, write, read, jar, Cluster, THREE_NODES } = require('./lib');
const { java } = require('./lib/clients');

check(async () => {
  const lodge = await jar('Lodge.java'), { a } = await Cluster.start(THREE_NODES, { apps: [lodge], flags: ['--partitions', '1'], heap: '512m' });
  await must(write(a, 'lodge/x/bill'));
  await until(30, () => must(read(a, 'lodge/x/isBilled')), 'the alarm');
  const note = text => must(write(a, 'lodge/x/note', { text }));
  const real = { charged: await must(read(a, 'lodge/guest/charged')), half: await note('\ud83d'), plain: await note('a') };
  const junit = execFileSync('sh', ['-c', 'ls ~/.m2/repository/org/junit/jupiter/junit-jupiter-api/*/*.jar | tail -1'], { encoding: 'utf8' }).trim();
  const printed = execFileSync(java(), ['-cp', `${lodge}:junit/target/tenure-junit.jar:junit/target/lib/*:${junit}`, `${__dirname}/lib/TestKitCases.java`], { encoding: 'utf8', stdio: 'pipe' });
  const kit = JSON.parse(printed.trim().split('\n').at(-1)), wrong = (control ? ['plain'] : Object.keys(real)).filter(what => kit[what] !== real[what]);
  if (wrong.length) defect(wrong.map(what => `${what}: ${real[what]} on a cluster, ${kit[what]} in the kit`).join('; '));
  return 'the kit answered as the cluster did';
});
