// Happens: a bean with a second constructor gains a field with a plain initializer, and every stored value is refused with 500. ac941e04 (--old) read them rightly. Other shapes: --array, --copy, --check, --token.
// Should: a member that "has an initializer" is "that value" (30; values.md of both releases). (--control has no second constructor.)
const { added, control } = require('./lib');
const shapes = {
  '--list': ['List<String> x = new ArrayList<>(Arrays.asList("user"));', 'T(java.net.URI u) { name = u.getHost(); }', 'v.x'],
  '--array': ['int[] x = new int[24];', 'T(java.net.URI u) { name = u.getHost(); }', 'v.x.length'],
  '--copy': ['int x = 100;', 'T(T o) { name = o.name; at = new Point(o.at); «x = o.x;» }', 'v.x'],
  '--check': ['int x = 100;', 'T(String a, String b) { name = a + b; check(this); } static void check(T t) { if (t.name.isEmpty()) throw new IllegalArgumentException(); }', 'v.x'],
  '--token': ['String x = "t-" + UUID.randomUUID();', 'T(String name) { this.name = name; }', 'v.x.length()'],
};
const [field, second, shown] = shapes[process.argv.find(it => it in shapes) ?? '--list'];
added({ mustOpen: true, make: 'new T()', text: `v.name« + " " + ${shown}»`, type: `class T {
  static class Point { int n; Point() {} Point(Point o) { n = o.n; } }
  String name = "a"; Point at = new Point(); «${field}» T() {} ${control ? '' : second} }` });
