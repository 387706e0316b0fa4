// Happens: a TypeScript turn kills its host's JVM, and is run again on one host after another.
// Should: two hosts end at most, the code is held back, and status names it. (With --control the code does nothing.) This needs the package registry.
const { check, build } = require('./lib');
const { isHeldBack } = require('../hosts/lib/hazards');

check(async () => isHeldBack('write', 'crash', { object: 'script/bad', deaths: 2, apps: [await build('hazards.ts')] }));
