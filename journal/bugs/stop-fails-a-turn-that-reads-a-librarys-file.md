# A stop failed turns that read a library's file

Found by the tester of the operator's tools.

## How it showed

On SIGTERM, turns that looked up a resource of a library in `META-INF/lib` threw, and their failures were saved.

## Cause

Tenure's own shutdown hook deleted the unpacked libraries while turns still ran.

## Fix

[No hook runs before the hand-over has ended](stop-runs-shutdown-hooks-under-running-turns.md).

## Cost

None beyond that fix's.

## Tests

`ShutdownTest`, and the script of this name.
