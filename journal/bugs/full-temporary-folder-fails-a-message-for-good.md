# A full temporary folder failed a message for good

## How it showed

The tester of the record found it. `java.io.tmpdir` was full for 5 s, and a saved message whose turn sorted 4 MB in SQL was given up.

## Cause

`TempFiles` reported the host's fault as a `Violation`, which is the object's failure. So did `Allocator` if the machine had no memory.

## Fix

Both throw a `HostFault`, which `Failures` turns into "not run". It passes through migrations and `Upkeep` as what it is.

## Cost

While the folder stays too small, such a message waits, and so do those behind it.

## Tests

`HostFaultsTest.theTemporaryFolderCannotBeWritten_theTurnHasNotRun`.
