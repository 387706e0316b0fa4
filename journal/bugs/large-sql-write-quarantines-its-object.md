# Large SQL writes quarantine a TypeScript object

Found by the tester of the holds. It is open, and no fix has been tried.

## How it shows

Eight objects each overwrite 120 rows of 100 kB in a turn, on heaps of 512 MiB. Most turns get 500, and objects are quarantined. The same type in Java waits, and succeeds.

## Cause

From reading: `ScriptRun.prepareToCopy` excuses only a single frame of over 1 MiB, so the host's copies of many smaller ones count against the turn.

## Tests

The script of this name. An expected failure in `ScriptOutcomesTest` shows that such frames take no room.
