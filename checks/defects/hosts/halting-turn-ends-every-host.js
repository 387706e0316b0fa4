// Happens: a turn calls Runtime.halt by reflection, and the edge takes it to one host after another.
// Should: one host ends at most. None does, since the turn only blocks. (With --control the code only sleeps.)
require('./lib').check(() => require('./lib/hazards').isHeldBack('write', 'halt'));
