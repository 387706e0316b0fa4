// Happens: the jar carries a library in META-INF/lib, as one from `tenure new` does. On SIGTERM the host deletes its unpacked libraries at once, while it still runs turns.
// The next look-up of a library's resource throws "Shutdown in progress". A keyed call gets a final 500, or a confirmed message becomes a dead letter.
// Should: a rolling restart fails no keyed request (116), and a message is applied through any outage (39). (Control: the library has an --app of its own.)
const fs = require('fs'), { execFileSync } = require('child_process');
const { check, control, tmp, jarOf } = require('./lib');
const { stopUnderLoad } = require('./lib/stopping');

check(async () => {
  const app = await jarOf('Invoices.java'), library = `${tmp}/META-INF/lib/templates.jar`;
  fs.mkdirSync(`${tmp}/META-INF/lib`, { recursive: true });
  fs.writeFileSync(`${tmp}/template.txt`, 'Dear customer');
  execFileSync('jar', ['--create', '--file', library, '-C', tmp, 'template.txt']);
  if (!control) execFileSync('jar', ['--update', '--file', app, '-C', tmp, 'META-INF/lib']);
  return stopUnderLoad({ apps: control ? [app, library] : [app], way: 'resource' });
});
