// Happens: an order gains the parameter `discount`. Its nested LineBuilder, which builds only lines, has `int discount = 10`. Stored orders get a discount of 10, which is saved. On ac941e04 (--old) they get 0.
// Should: it gets its declared default (values.md). (--control calls that class LineMaker.)
const { added, control } = require('./lib');
added({ mustOpen: true, make: 'new T("a"«, 0»)', text: '"order " + v.id« + ", discount " + v.discount»', type: `class T {
  final String id; «@WhenAbsent("0") final int discount;»
  T(String id«, int discount») { this.id = id; «this.discount = discount;» }
  record Line(int discount) {}
  static class Line${control ? 'Maker' : 'Builder'} { int discount = 10; Line build() { return new Line(discount); } } }` });
