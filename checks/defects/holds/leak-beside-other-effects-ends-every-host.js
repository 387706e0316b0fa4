// Happens: an effect fills the heap while 100 harmless effects stream on its host. The harmless ones are held back, the guilty one is not, and it ends host after host.
// Should: one host ends at most. (With --control there are no other effects.)
require('./lib').check(() => require('./lib/beside')('memory', 'stream', 100));
