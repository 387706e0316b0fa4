# An added TypeScript member was taken for a rename

The tester of added members and stored types found this. A value has a member that its type does not declare, and the type gains one without `?`. The value was refused, though 0.3.0 served it. Any unknown member beside an absent one counted as a rename.

It now counts only if the unknown member's value fits the absent member's type. It also counts if another variant of the union declares it, or else a retyped value of that variant would pass as this one.

## What is open

Nothing in a value says which type wrote it. So an added member is still taken for a rename if an undeclared one has its type. We keep that refusal, which loses nothing, and ends once the member is declared with `?`.

A rename is not noticed if the member has `?`, stands beside an index signature, or is retyped too. The last is the cost of this fix. A value that only lacks a required member is read, as in 0.3.0, whose programs rely on that.

`stored-types.test.ts` has the test and the expected failures. The script of this name is in `checks/defects/members`.
