# Large SQL writes quarantine a TypeScript object

Found by the tester of the holds.

## How it shows

Eight objects each overwrite 120 rows of 100 kB in a turn, on heaps of 512 MiB. Most turns get 500, and objects are quarantined. The same type in Java waits, and succeeds.

## Cause

From reading: `ScriptRun.prepareToCopy` excuses only a single frame of over 1 MiB, so the host's copies of many smaller ones count against the turn.

## Fix

A script's own memory is in its Node process. So nothing that the host allocates to serve it is charged to the turn, whatever a frame's size. What the host keeps, such as writes, has limits of its own.
Only failures that the script may catch have none, and they are still charged.

## Cost

The thread's count of allocations is read twice for each frame.

## Tests

The script of this name, and `ScriptOutcomesTest`. Its expected failure wanted such frames to take room. They need none, since each is garbage before the next comes, so it now measures what the turn is charged.
