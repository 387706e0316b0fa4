// Happens: a builder whose build() calls new T(name, limit) gains `int limit = 100`. Stored values get a limit of 0, which is saved.
// Should: "a default in its builder" gives "that value" (30; values.md), or the value is refused. (--control passes the builder itself.)
const { added, control } = require('./lib');
added({ make: 'new T.Builder().build()', text: 'v.name« + ", limit " + v.limit»', type: `class T {
  final String name; «final int limit;»
  ${control ? 'private T(Builder b) { name = b.name; «limit = b.limit;» }' : 'private T(String name«, int limit») { this.name = name; «this.limit = limit;» }'}
  static class Builder { String name = "a"; «int limit = 100;» T build() { return new T(${control ? 'this' : 'name«, limit»'}); } } }` });
