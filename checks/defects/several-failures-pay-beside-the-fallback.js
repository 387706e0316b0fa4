// Happens: an alarm, a hook or a message notes that a card and another account have rejected it, sends an invoice unless the card says "paid", and throws. Once both have recovered, the card is charged too.
// Should: the card is not charged beside the invoice. (With --control the turn goes by the rejection itself. TREE names another build.)
const { check, control } = require('./lib');
const settle = require('./lib/cashier');

check(() => settle(control ? ['alarm catch noted 1', 'hook catch noted 1', 'message catch noted 1']
  : ['alarm word noted 1', 'alarm status noted 1', 'alarm ledger noted 1', 'hook word noted 1', 'message word noted 1']));
