# A value loses its identity, or a newer member, without an error

**A bare `new Object()`** came back as a copy, so a marker such as `UNSET` no longer matched. Refusing every one would have refused
classes with a lock, which arrive whole. So one is accepted only in a field that its class never gives anything but a new object.

**A value that lacks a newer jar's member** could be stored through `Json.of` or a call by name. Marking the `Json` as partial would
have kept it readable, but the mark would have had to follow `as`, `toString` and every encoder. Both routes now fail instead. The
price is that they also fail for code that only wanted to look. Version 0af4bc01 could not read such a value at all.

**A constant of an unrelated class** still comes back as a copy. Nothing in an instance says that a static field holds it. To find
that field, a host would have to scan every class of the application and run initialisers that the program never ran. To refuse every
class without `equals` would refuse ordinary plain classes, and to refuse those without fields would refuse named comparators.
Neither was built.
