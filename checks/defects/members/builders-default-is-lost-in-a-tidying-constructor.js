// Happens: a builder gains `int limit = 100` and a list of rights, and the constructor clamps or copies those arguments. A stored value is read with what the constructor makes of zero and null: a limit of 1 and no rights. d0b190cc gave the defaults.
// Should: the builder's default, or "Refused if a nested builder starts its field of the same name with another value" (values.md; 30). (--control keeps the arguments as they are.)
const { added, control } = require('./lib');
const assignments = control ? 'this.limit = limit; this.rights = rights;'
  : 'this.limit = Math.max(1, limit); this.rights = rights == null ? List.of() : List.copyOf(rights);';
added({ make: 'new T.Builder().build()', text: 'v.id« + " " + v.limit + " " + v.rights»',
  type: `class T { final String id; «final int limit; final List<String> rights;»
    private T(String id«, int limit, List<String> rights») { this.id = id; «${assignments}» }
    static class Builder { String id = "a"; «int limit = 100; List<String> rights = List.of("read");» T build() { return new T(id«, limit, rights»); } } }` });
