# One argument with nested variants quarantined its object

## How it showed

A tester who tried to break [an earlier fix](argument-of-another-variant-is-accepted.md) sent 900 KB in 40 levels of a variant. Reading it filled the heap, and the object was quarantined. With the sealed type declared, d105f5d5 did the same.
The tester also saw `-0` become `0` in a variant's `Json` member.

## Cause

The readers of variants, of sealed types and of maps whose keys are not text each copied all the tokens below them, to look ahead. That took the size times the depth. The copy kept integers as `int`.

## Fix

All three use `Lookahead`. The outermost makes one copy, and notes the name and the number of members of every object in it. The copy keeps `-0`.

A type that has `@JsonTypeInfo` is left to Jackson, which copies the members that come before the name. If such a type is recursive and a caller puts each name last, it still copies at each level.
So the reading of a caller's argument may now copy about two million tokens, or two for each byte that it has read if that is more (`CopyBudget`). Beyond that the argument gets a 400, which says to put the names first.

## Cost

Each JSON object in a copy takes a small record more. That was not measured.

An argument with the names last is refused where d105f5d5 read it if the heap was large enough: 100 KB of one-digit numbers from about 40 levels on, and 1 MiB of them from about 5.

## What is open

`Json.as`, messages and results have no such limit, so an object that converts a client's `Json` to such a type can still fill the heap. A case of `NestedArgumentsTest` that is expected to fail shows this.
The limit first held for them too. A tester showed that Jackson itself writes some names last, so that a value which d105f5d5 had stored could no longer be read. `suchJsonWasSavedOrIsAResult_…` failed then.

## Tests

`NestedArgumentsTest`, whose case `…IsRefusedEarly` fails without the budget, `UnconvertedArgumentsTest`, and `checks/defects/nested-variants-exhaust-the-heap.js`.
