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

## A second round

| How it showed | Fix |
|---|---|
| A member that was 0 or `false` counted as set, so its value could not be replaced once a deploy had removed it | The export notes a name whose members are all unset, and the import stores the notes behind the JSON. To assume it would let an older jar erase a zero whose member has another default |
| An `EnumSet` or `EnumMap` under `Set` or `Map` came back linked | The line is refused. A shape does not say whether the type itself is an `EnumSet`, so that is refused too until its note is removed |
| A null `Optional` came back empty | A null is refused there unless the notes name an `Optional` in its place, and no null beside it |
| A `YearMonth` after 9999 was unreadable | It is parsed with the sign that its text lacks |
| TypeScript lost an invalid `Date` and an `undefined` entry of a `Record`, and an object without a prototype got one | Each is noted, and refused |

## What is left

A Java value without notes is read by Jackson. An export of 0.4.0 has none, and its edited line looks just like one whose value was stored as JSON text, or one that was written by hand. Whether a `1` under `Object` was a `Long` is in none of its bytes once `stored` has gone. To refuse all such values would refuse those lines too, whose meaning is certain. A declared `PriorityQueue` is refused needlessly.

The tests are `EditedJavaValueTest` and `ImportedFieldTest`, which has an expected failure for a value without notes. The scripts are `checks/defects/third-fixes/edited-value-*.js`.
