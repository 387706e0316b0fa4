# A builder's default was read as zero

The tester of added members and stored types found this. A builder gained `int limit = 100`, and `build()` called `new T(name, limit)`. Stored values got 0, which was saved. 0.3.0 did so too. A builder's default was used only if the constructor was handed the builder itself.

A new parameter now gets the initializer of the field with its member's name in a nested builder of that class. At first any nested builder counted, which the tester of this fix showed (`added-member-takes-another-builders-default`). If that cannot be evaluated, the value is refused, and needs a migration.

Still open: a value that is set outside any constructor, as by `builder()`, by a builder's setter or by `build()` after `new`, is not seen. Nothing stored says which of those methods ran, so no fix was tried.

That tester found two more faults, for which no fix has been tried:

- The default is still read as zero if the builder inherits it, or beside a private constructor without parameters. If `build()` converts it, it is read unconverted (`builders-default-is-still-misread`).
- This fix causes the other. 0.3.0 marked a stored zero of such a member as unset. A jar from before the member may so drop it, and the newer jar then reads the builder's default (`upgrade-lets-a-rollback-erase-a-stored-zero`). We kept the fix, since the old fault needed no rollback.

`AddedFieldsTest` has the tests and the expected failure. The script of this name is in `checks/defects/members`.
