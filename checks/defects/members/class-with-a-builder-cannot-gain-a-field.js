// Happens: a class that is made by a builder gains a field with an initializer. Its constructor is given null, throws, and every stored value is refused.
//   With --get-class, a field that nothing assigns is refused, because the constructor calls getClass(). The former release (--old) reads that one rightly.
// Should: it gets its declared default (values.md). (With --control the constructor takes the name itself, or does not call getClass().)
const { added, control } = require('./lib');
added(process.argv.includes('--get-class')
  ? { mustOpen: true, make: 'new T(3)', text: 'v.count + " "« + v.note»', type: `class T { String kind; int count; «@WhenAbsent("null") String note;» T(int start) { count = start; kind = ${control ? '"T"' : 'getClass().getSimpleName()'}; } }` }
  : { mustOpen: true, make: control ? 'new T("x")' : 'new T(new T.Builder())', text: 'v.name« + v.tags»', type: `class T { final String name; «@WhenAbsent("[]") final List<String> tags = new ArrayList<>();»
    ${control ? 'T(String name) { this.name = name; }' : 'private T(Builder builder) { name = builder.name; }'} static class Builder { String name = "x"; } }` });
