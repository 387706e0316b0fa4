# `OR FAIL` dropped the earlier rows of a view

The tester of the record found it, in the fix of [caught failures](caught-sql-failure-is-saved-half-done.md). No release has it.

## How it showed

`INSERT OR FAIL` through a view met a conflict in its third row, and the first two were gone.

## Cause

`OR FAIL` was told by the count of changed rows, which is 0 for a view.

## Fix

A conflict after a trigger has changed rows is left to SQLite, unless it is about a `STRICT` column's type.

## Cost

A wrong type undoes the whole statement even under `OR FAIL`.

## Tests

`SqlFailuresTest`.
