// Happens: a cell holds a Fee of 500 cents, taken from a static field. A deploy raises that field to 900, and the stored fee reads as 900.
// Should: a stored value comes back as written, or is refused (29). (With --control the field keeps its contents.)
const { check, control } = require('../lib'), survives = require('./lib/shop');

check(() => survives('paid', { '/*fee*/ 500': control ? '\n500' : '900' }));
