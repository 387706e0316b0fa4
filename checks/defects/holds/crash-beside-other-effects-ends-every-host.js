// Happens: an effect crashes the JVM while 150 harmless effects wait on its host. Harmless ones are held back in its place, and it ends the next host.
// Should: one host ends at most. (With --control there are no other effects.)
require('./lib').check(() => require('./lib/beside')('crash', 'poll', 150));
