# A search failed after another object's search

## How it showed

The tester of SQL found it. Every ranked search of two objects got "SQL logic error", and SQLite read freed memory.

## Cause

Databases with one fingerprint shared a connection. FTS5 remembers more than the fingerprint covered, here its count of changed settings.

## Fix

A connection with a virtual table serves only the very contents that it last had. Adding the count to the fingerprint would have mended this case alone.

## Cost

An object with FTS5 or R*Tree opens a connection of its own unless its last one is still among the idle ones, which may take 64 MiB together.

## Tests

`SqlFailuresTest.anotherObjectHasSearchedItsOwnTable_aRankedSearchStillWorks`. With SQLite 3.40.1 it also passes without the fix, so a test that shows this bug is still owed.
