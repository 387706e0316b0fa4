// Happens: a cell holds Roles.GUEST. A deploy changes only DEFAULT_ROLE, from Roles.named("guest") to Roles.named("editor"). The stored guest reads as an editor.
// Should: a stored value comes back as written, or is refused (promise 29). (With --control the default stays. With --old it runs on ac941e04.)
const fs = require('fs'), path = require('path');
const { check, defect, control, tmp, Cluster, THREE_NODES, OLD, jar, ownJar, write, read, must, show } = require('./lib');
const { deploy } = require('../sql/lib/deploy');

check(async () => {
  if (process.argv.includes('--old')) process.chdir(OLD);
  fs.writeFileSync(`${tmp}/Club.java`, fs.readFileSync(path.join(__dirname, 'types/Club.java'), 'utf8').replace('/*default*/ "guest"', control ? '\n"guest"' : '"editor"'));
  const [first, second] = await Promise.all([ownJar('Club.java'), jar(`${tmp}/Club.java`)]);
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'club/c/fill'));
  await deploy(a, second);
  const after = await read(a, 'club/c/role');
  if (after.status === 200 && after.body !== 'guest') defect(`a guest was stored, and after the deploy reads as ${after.body}`);
  return `the guest reads as ${show(after)}`;
});
