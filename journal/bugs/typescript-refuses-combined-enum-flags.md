# TypeScript refused combined flags of an enum

The tester of added members and stored types found this, before any release had it. `Perm.Read | Perm.Write` is a `Perm` without a cast, but after a rebuild it could be neither read nor written. The build had made a numeric enum a union of its constants.

A whole numeric enum now takes any number, as it does for the compiler. A choice of its members, such as a variant's tag, is still held to those. To allow only combinations of bits would still refuse `level + 1`. A stored 3 may be a removed constant, two flags or a computed level, so at first a constant's removal went unnoticed. Now [the writer notes](../recorded-shapes.md) a number that is no constant, and a reader refuses one without a note.
An array as a `Record<number, T>` and a `Date` as a `Partial<Date>` were refused as wrongly, and are read now.

The test is `stored-types.test.ts`. The script of this name is in `checks/defects/members`.
