// Happens: an alarm or a hook catches a card's rejection, sends an invoice, and throws that rejection again. Once the card has recovered, it is charged too.
// Should: the card is not charged beside the invoice. (With --control the turn throws something else. TREE names another build.)
const { check, control } = require('./lib');
const settle = require('./lib/cashier');

const reason = control ? 'noted' : 'rethrows';
check(() => settle([`alarm catch ${reason} 0`, `hook catch ${reason} 0`]));
