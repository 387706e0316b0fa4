// Happens: the only constructor that makes new accounts sets limit = 100. The copy constructor has fewer unknown arguments, so the limit is 0, and is saved.
// Should: it is 100, or refused. (--control has no copy constructor.)
const { added, control } = require('./lib');
added({ make: 'new T("a", 5)', text: '"balance " + v.balance« + ", limit " + v.limit»', type: `class T {
  String name; long balance; «long limit;»
  T(String owner, long deposit) { name = owner; balance = deposit; «limit = 100;» }
  ${control ? '' : 'T(T other) { name = other.name; balance = other.balance; «limit = other.limit;» }'} }` });
