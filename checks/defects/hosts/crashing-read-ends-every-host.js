// Happens: a read of a name that was never written crashes its JVM, and the edge takes it to one host after another.
// Should: one host ends at most, the code is held back with retryable errors, and status names it. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('read', 'crash'));
