# A value loses its identity, or a newer member, without an error

**A bare `new Object()`** came back as a copy, so a marker such as `UNSET` no longer matched. Refusing every one would have refused
classes with a lock, which arrive whole. So one is accepted only in a field that its class never gives anything but a new object.

**A value that lacks a newer jar's member** could be stored through `Json.of` or a call by name. Marking the `Json` as partial would
have kept it readable, but the mark would have had to follow `as`, `toString` and every encoder. Both routes now fail instead. The
price is that they also fail for code that only wanted to look. Version 0af4bc01 could not read such a value at all.

**A constant of an unrelated class** came back as a copy. Nothing in an instance says that a static field holds it. To refuse every
class without `equals` would refuse ordinary plain classes, and to refuse those without fields would refuse named comparators. So
`ConstantOwners` reads the application's class files once, the first time that it meets an immutable class without `equals`. The price is
that storing such a value initialises the classes that declare constants of its type. One whose initialiser throws is passed over, unless
the stored value names it. A constant that is declared as `Object`, or sits in a collection, is not found, and counts as an ordinary instance.
