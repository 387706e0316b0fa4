# A kept statement was taken for a read

## How it showed

The tester of SQL found it. `DROP TRIGGER IF EXISTS` got "SQLite tried to write outside the turn's transaction".

## Cause

It had been prepared while there was no such trigger, and so counted as read-only. A rollback then brought the trigger back.

## Fix

A statement that neither writes nor has columns is not kept.

## Cost

None.

## Tests

`SqlFailuresTest.aStatementHadNothingToDoInATurnThatFailed_itStillWorksLater`.
