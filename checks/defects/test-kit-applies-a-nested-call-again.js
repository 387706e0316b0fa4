// Happens: an alarm calls an object, which calls a third and then rejects. In the test kit the third is changed in every attempt, and on a cluster once.
// Should: the kit answers as a cluster does. --control compares only a direct call, and --undone a call that the first attempt has taken back.
const { execFileSync } = require('child_process');
const { check, defect, control, sleep, until, must, write, read, jar, Cluster, THREE_NODES } = require('./lib');
const { java } = require('./lib/clients');

check(async () => {
  const names = control ? ['plain', 'plain-other'] : process.argv.includes('--undone') ? ['undone', 'undone-other'] : ['nested', 'nested-third'];
  const relay = await jar('Relay.java'), { a } = await Cluster.start(THREE_NODES, { apps: [relay], flags: ['--partitions', '1'], heap: '512m' });
  const count = name => must(read(a, `relay/${name}/count`));
  await must(write(a, `relay/${names[0]}/begin`));
  await sleep(5000);
  await must(write(a, 'relay/gate/add', { by: 1 }));
  await until(30, () => count(names[0]));
  const real = await Promise.all(names.map(count));
  const junit = execFileSync('sh', ['-c', 'ls ~/.m2/repository/org/junit/jupiter/junit-jupiter-api/*/*.jar | tail -1'], { encoding: 'utf8' }).trim();
  const printed = execFileSync(java(), ['-cp', `${relay}:junit/target/tenure-junit.jar:junit/target/lib/*:${junit}`, `${__dirname}/lib/TestKitAlarmCases.java`, ...names], { encoding: 'utf8', stdio: 'pipe' });
  const kit = JSON.parse(printed.trim().split('\n').at(-1));
  if (`${kit}` !== `${real}`) defect(`${names} count ${real} on a cluster, and ${kit} in the kit`);
  return `the kit answered as the cluster did: ${real}`;
});
