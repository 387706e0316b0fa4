# A large query quarantined a TypeScript object

Found by the tester of the holds and of the fixes to keys.

## How it showed

Eight objects each queried 15 MB of rows, on heaps of 512 MiB, and all were quarantined. The same type in Java was served.

## Cause

[The host's copies](hosts-copies-quarantine-an-object.md) of rows took no room in the node's budget, and were blamed on the object.

## Fix

They are announced like those of any other read.

## Cost

Such a query may wait for memory.

## Tests

`ScriptOutcomesTest`, and the script of this name.
