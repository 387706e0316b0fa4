# An added TypeScript member is taken for a rename

The tester of added members and stored types found this. A value has a member that its type does not declare, and the type gains one without `?`. The value is refused, though 0.3.0 served it.

Such a value is just what a rename leaves: it lacks a required member and has an unknown one. Nothing in it says which type wrote it, so to serve it would also serve renamed members as `undefined`. We kept the refusal, which loses nothing, and ends once the member is declared with `?`.

For the same reason a rename is not noticed if the member has `?` or stands beside an index signature. A value that only lacks a required member is read, as in 0.3.0, whose programs rely on that.

We tried to count an unknown member only if its value fits the absent member's type (c8c93b6d). The tester of that change showed that plain renames then passed (`typescript-misses-a-plain-rename`). A union's renamed tag does not fit the other variant, so a credit of 500 passed as that one, and counted as -500. A renamed member of a recursive type and a removed variant passed too. That a value does not fit is no proof that nothing was renamed, so we undid it.

**Fixed by [recorded shapes](../recorded-shapes.md).** A writer now notes which members it left out or did not declare, so a reader tells a rename from an addition. A value that lacks a member without `?` needs a declared default. A value of an earlier release has no notes, and is refused if it could be either. `stored-types.test.ts` has the tests, and the script of this name is in `checks/defects/members`.
