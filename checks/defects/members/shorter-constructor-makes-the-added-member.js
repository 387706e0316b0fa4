// Happens: the full constructor gains a parameter, so the shorter one "fits best", though its quantity of 1 contradicts the stored 5. The total is 100, and is saved.
// Should: it is "worked out from parameters that are stored" (500), or refused. (--control has no shorter constructor.)
const { added, control } = require('./lib');
added({ make: 'new T("a", 5«, null»)', text: '"quantity " + v.quantity« + ", total " + v.total»', type: `class T {
  final String id; final int quantity; «final int total; final String note;»
  ${control ? '' : 'T(String id) { this(id, 1«, null»); }'}
  T(String id, int quantity«, String note») { this.id = id; this.quantity = quantity; «total = quantity * 100; this.note = note;» } }` });
