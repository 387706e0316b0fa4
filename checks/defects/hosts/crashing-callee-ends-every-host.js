// Happens: a called object crashes its JVM, and the retries take that to one host after another.
// Should: one host ends at most, the code is held back with retryable errors, and status names it. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('callee', 'crash', { culprit: 'hazard/callee' }));
