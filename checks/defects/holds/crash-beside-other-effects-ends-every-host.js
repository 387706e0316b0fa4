// Happens: an effect crashes the JVM while 150 harmless effects wait on its host. It gets no slot in the will, so harmless ones are held back, and it ends the next host.
// Should: one host ends at most. (With --control there are no other effects.)
require('./lib').check(() => require('./beside')('crash', 'poll', 150));
