// Happens: an effect crashes its JVM, and each failover starts it on the next host.
// Should: one host ends at most, the code is held back with retryable errors, and status names it. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('effect', 'crash'));
