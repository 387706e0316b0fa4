// Happens: a turn calls Runtime.exit by reflection, and the edge takes it to one host after another.
// Should: one host ends at most, the code is held back with retryable errors, and status names it. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('write', 'exit'));
