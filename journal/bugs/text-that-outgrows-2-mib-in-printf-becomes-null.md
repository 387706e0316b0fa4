# Text that outgrew 2 MiB in `printf` became NULL

## How it showed

The tester of SQL found it. The append that passed the limit got 200, and replaced 2 MB of confirmed text by NULL.

## Cause

Older versions of SQLite give NULL there instead of an error.

## Fix

`GuardedFunctions` tells that NULL from an empty result, and reports `SQLITE_TOOBIG`.

## Cost

Each use of `printf` or `format` passes through Java and a second connection.

## Tests

`SqlFailuresTest.formattedTextOutgrowsTheLimit_theStatementFails`.
