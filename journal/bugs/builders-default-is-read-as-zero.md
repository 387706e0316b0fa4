# A builder's default was read as zero

The tester of added members and stored types found this. A builder gained `int limit = 100`, and `build()` called `new T(name, limit)`. Stored values got 0, which was saved. 0.3.0 did so too. A builder's default was used only if the constructor was handed the builder itself.

A new parameter now gets the initializer of the field with its member's name in a nested builder. If that cannot be evaluated, the value is refused, and needs a migration.

Still open: a value that is set outside any constructor, as by `builder()`, by a builder's setter or by `build()` after `new`, is not seen. Nothing stored says which of those methods ran, so no fix was tried.

`AddedFieldsTest` has the tests and the expected failure. The script of this name is in `checks/defects/members`.
