// Happens: a class has a constructor without parameters, and its other one gains `discount`. The added total = quantity * 100 - discount is taken from the former: a stored quantity of 5 gets 100 (with --empty, 0), which is saved.
// Should: it is 500, or refused (30; values.md: "the value that every constructor would have given it"). (--control has no constructor without parameters.)
const { added, control } = require('./lib');
const empty = process.argv.includes('--empty'), final = empty ? '' : 'final';
added({ make: 'new T(5«, 0»)', text: '"quantity " + v.quantity« + ", total " + v.total»', type: `class T {
  ${final} int quantity; «${final} int discount; ${final} int total;»
  ${control ? '' : empty ? 'private T() {}' : 'T() { this(1«, 0»); }'}
  T(int quantity«, int discount») { this.quantity = quantity; «this.discount = discount; total = quantity * 100 - discount;» } }` });
