// Happens: node c pauses for some seconds. Meanwhile a process is started under its id in the wrong region. That one refuses to join and ends, but its hello has already replaced c, which ends when it wakes.
// Should: of two processes under one id, one ends (promise 108). (--control starts the twin in c's region; --no-pause leaves out the pause.)
const { check, defect, control, Cluster, THREE_NODES, QUICK, write, must, sleep, until, say, tmp, children } = require('./lib');
const fs = require('fs'), { spawn } = require('child_process');

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: QUICK }), { a, c } = cluster, pauses = !process.argv.includes('--no-pause');
  await must(write(a, 'counter/x/add', { by: 1 }));
  const args = c.child.spawnargs.slice(1), at = port => `127.0.0.1:${cluster.base + port}`, log = fs.openSync(`${tmp}/twin.log`, 'a');
  for (const [flag, value] of Object.entries({ '--region': control ? 'c' : 'a', '--data': `${tmp}/twin`, '--listen': at(12), '--advertise': at(12), '--http': at(13) })) args[args.indexOf(flag) + 1] = value;
  if (pauses) c.child.kill('SIGSTOP');
  const twin = spawn('./tenure', args, { stdio: ['ignore', log, log], env: { ...process.env, JDK_JAVA_OPTIONS: `-Xmx1g -Dtenure.heapReserveMib=0 -Djava.io.tmpdir=${tmp}` } });
  children.push(twin);
  await until(20, () => twin.exitCode !== null);
  c.child.kill('SIGCONT');
  await until(15, () => !c.alive);
  await sleep(2000);
  for (const name of ['twin', 'c']) say(`${name}: ${fs.readFileSync(`${tmp}/${name}.log`, 'utf8').trim().split('\n').at(-1).slice(0, 250)}`);
  if (twin.exitCode !== null && !c.alive) defect(`both have ended, the twin with ${twin.exitCode} and c with ${c.child.exitCode}`);
  return `${c.alive ? 'c' : 'the twin'} runs on`;
});
