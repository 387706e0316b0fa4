# A caller's migration kept its callee locked

The tester of SQL found it.

## How it showed

A turn made a call that writes, and then met a long migration of its own database. The callee answered nobody for 100 s.

## Cause

The transaction stayed open during the migration.

## Fix

A root gives up its attempt before it migrates, and starts afresh afterwards.

## Cost

The calls before the migration are made again.

## Tests

`SqlMigrationTest.aCallerHasToMigrate_itGivesUpItsLocksFirst`.
