// Happens: dev renames its archive of classes into place without syncing it, and no start checks its content. With a part zeroed, as a power loss can leave it, every dev and node of that tree crashes with SIGSEGV.
// Should: the archive can be made again, so a start goes on without it. With --control the archive is whole. This works on a copy of the build.
const fs = require('fs'), { spawnSync } = require('child_process');
const { check, defect, control, tmp, say } = require('./lib');

check(async () => {
  const home = /java\.home = (.*)/.exec(spawnSync('./tenure', ['node', '--help'], { encoding: 'utf8', env: { ...process.env, JDK_JAVA_OPTIONS: '-XshowSettings:properties' } }).stderr)[1];
  const jar = 'server/target/tenure-server.jar', archive = `${tmp}/${jar}.jsa`;
  for (const part of ['tenure', 'server/jvm.options', 'server/linux.options', jar, 'server/target/lib']) fs.cpSync(part, `${tmp}/${part}`, { recursive: true, dereference: true });
  const run = (program, ...args) => spawnSync(program, args, { cwd: tmp, encoding: 'utf8', env: { ...process.env, TENURE_NO_BUILD: '1' } });
  run(`${home}/bin/java`, '@server/jvm.options', '-Xshare:dump', `-XX:SharedArchiveFile=${archive}`, '-cp', `${tmp}/${jar}`);
  const whole = run('./tenure', 'node', '--help');
  if (whole.status !== 0) throw new Error(`the copy does not run: ${whole.stderr.slice(-200)}`);

  const bytes = fs.readFileSync(archive);
  fs.rmSync(archive);
  fs.writeFileSync(archive, control ? bytes : bytes.fill(0, bytes.length >> 3, bytes.length >> 1));
  const { status, signal, stdout } = run('./tenure', 'node', '--help');
  say(`the start ended with ${signal ?? status}`);
  if (status !== 0) defect(`a damaged archive of classes ended the start: ${/SIG\w+/.exec(stdout) ?? signal ?? status}`);
  return 'the start did not depend on the archive';
});
