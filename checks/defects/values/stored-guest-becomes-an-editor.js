// Happens: a cell holds Roles.GUEST. A deploy points the alias DEFAULT_ROLE at Roles.EDITOR, and changes neither constant. The stored guest reads as an editor.
// Should: a constant "comes back as that very instance" (docs/values.md; 29). (With --control the alias stays.)
const { check, control } = require('../lib'), survives = require('./lib/shop');

check(() => survives('role', { '/*default*/ Roles.GUEST': control ? '\nRoles.GUEST' : 'Roles.EDITOR' }));
