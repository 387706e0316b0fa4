# A long JSON path ended its hosts

## How it showed

The tester of SQL found it. A path of 200 kB for `json_set` ended two of three nodes with SIGSEGV.

## Cause

SQLite recurses once for each missing part of the path. The stack was checked at every 16th allocation, but older versions allocate only when an array doubles.

## Fix

`GuardedFunctions` stands in front of the functions that create a path's parts, and refuses over 1,000 parts. That does not depend on when a version allocates. The stack is also checked at every allocation of 8 KiB or more, for other recursions that only double an array.

## Cost

Each use of those functions passes through Java and a second connection.

## Tests

`SqlFailuresTest.aJsonPathIsVeryLong_theStatementFails`. Without the fix it ends the JVM, or fails with another reason.
