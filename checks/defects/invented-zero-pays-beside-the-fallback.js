// Happens: a turn sends an invoice, or refunds a deposit, if a card has paid a BigDecimal of zero or has failed, and throws on a wrong amount. It throws for the card's failure. Once the card has recovered, it is charged too.
// Should: the card is not charged. (With --control the turn goes by the rejection itself. TREE names another build.)
const { check, control } = require('./lib');
const settle = require('./lib/cashier');

const test = control ? 'catch' : 'decimal';
check(() => settle([`alarm ${test} noted 0`, `alarm ${test} unready 0`, `alarm ${test} undoes 0`, `hook ${test} noted 0`, `message ${test} noted 0`]));
