// Happens: a shutdown hook looks up a resource of a library in META-INF/lib. Tenure's own hook has deleted the unpacked libraries beside it, and the look-up throws.
// Should: "Your code's shutdown hooks run after the hand-over, and have 1.5 s" (docs/operating.md). (Control: the library has an --app of its own. --more adds hooks that throw, hang and exit.)
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, defect, control, tmp, jarOf, write, must, Cluster, THREE_NODES, QUICK } = require('./lib');

check(async () => {
  const app = await jarOf('Farewell.java'), library = `${tmp}/META-INF/lib/templates.jar`;
  fs.mkdirSync(`${tmp}/META-INF/lib`, { recursive: true });
  fs.writeFileSync(`${tmp}/template.txt`, 'Goodbye');
  execFileSync('jar', ['--create', '--file', library, '-C', tmp, 'template.txt']);
  if (!control) execFileSync('jar', ['--update', '--file', app, '-C', tmp, 'META-INF/lib']);
  const { a } = await Cluster.start({ a: THREE_NODES.a, b: 'store,coordinator', c: 'store,coordinator' }, { apps: control ? [app, library] : [app], heap: '384m', flags: QUICK });
  for (const way of ['resource', ...process.argv.includes('--more') ? ['exit', 'hang', 'slow', 'throw'] : []]) await must(write(a, 'farewell/x/prepare', { way }));
  const began = Date.now();
  await a.kill('SIGTERM');
  const said = fs.readFileSync(`${a.data}.log`, 'utf8').match(/hook \w+: .*/g) ?? [], summary = `exit ${a.child.exitCode} after ${Date.now() - began} ms; ${said.join('; ')}`;
  if (a.child.exitCode !== 0 || !said.includes('hook resource: done')) defect(summary);
  return summary;
});
