// Happens: turns run a program, and a node's whole process group gets SIGTERM, as under deploy/tenure.service, which sets no KillMode.
// The program dies while the host still saves what its turns do. Keyed calls get a final 500, and confirmed messages become dead letters.
// Should: a rolling restart fails no keyed request (116), and a message is applied through any outage (39). (Control: only the node gets the signal.)
const fs = require('fs');
const { check, control, jarOf } = require('./lib');
const { stopUnderLoad } = require('./lib/stopping');

check(async () => {
  const group = !control && !/^KillMode=(mixed|process)/m.test(fs.readFileSync('deploy/tenure.service', 'utf8'));
  return stopUnderLoad({ apps: [await jarOf('Invoices.java')], way: 'program', group });
});
