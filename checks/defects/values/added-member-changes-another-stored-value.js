// Happens: an order holds Money.SHIPPING, 500 cents, whose class has equals. A deploy raises it to 900 and adds a member "cents" to the unrelated record Item. The old order's shipping reads as 900.
// Should: "if the class has equals and a stored member differs, the stored value comes back as a copy" (docs/values.md; 29, 30). (With --control Item's new member has another name.)
const { check, control } = require('../lib'), survives = require('./lib/shop');

check(() => survives('shipping', { '/*fee*/ 500': '900', '/*member*/': control ? ', long price' : ', long cents', '/*argument*/': ', 0' }));
