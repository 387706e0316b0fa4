// Happens: a turn calls Runtime.halt by reflection, and the edge takes it to one host after another.
// Should: two hosts end at most, the code is held back with retryable errors, and status names it. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('write', 'halt', { deaths: 2 }));
