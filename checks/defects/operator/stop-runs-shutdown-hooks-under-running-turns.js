// Happens: a library closes its pool in a shutdown hook. On SIGTERM that hook runs at once, while the host still runs turns, and saves their failures.
// Keyed calls get a final 500, and confirmed messages become dead letters.
// Should: a rolling restart fails no keyed request (116), and a message is applied through any outage (39). (Control: the turns use a pool that no hook closes.)
const { check, control, jarOf } = require('./lib');
const { stopUnderLoad } = require('./lib/stopping');

check(async () => stopUnderLoad({ apps: [await jarOf('Invoices.java')], way: control ? 'pool' : 'tidy pool' }));
