# Edited values lost some more parts

A tester found these in lines of an export that were edited and kept their notes. Each import exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| A Java value was unreadable once a member of a sealed type had been removed | Its JSON was converted without a type, only to be skipped | A removed member is not converted |
| A constant came back as a copy | Its name is in the stored notes, which the export did not read | The export notes it, and the import refuses the line |
| A map's key `@type` under `Object` made the value unreadable | It was taken for a class's name | The same |
| A Java map's key `null` became text | The note counted only for undeclared keys | The same |
| The key 7 of a `Map<string \| number, …>` became "7" | Nothing noted it, and text is tried first | The same, if both fit |

The cost is that a line with any constant, such as a Kotlin `object`, is refused until its note is removed. A class that has only constants then still gets its instance back.

## What is left

- A member that is 0 or `false` counts as set. So once a deploy or a rollback has removed it, a write that replaces the value fails. Whether it was unset depends on the writer's class, and the stored JSON has no place for that. To assume it would let an older jar erase a zero whose member has another default.
- An `EnumSet` or `EnumMap` that is declared as `Set` or `Map` comes back linked, and a null `Optional` comes back empty.
- Seen once each: a `YearMonth` after 9999 is unreadable, and a declared `PriorityQueue` is refused. In TypeScript, an invalid `Date` and an `undefined` entry of a `Record` are lost, and an object without a prototype gets one.

The tests are `EditedJavaValueTest`, which has expected failures for the first two, and `ImportedFieldTest`. The scripts are `checks/defects/third-fixes/edited-value-*.js`.
