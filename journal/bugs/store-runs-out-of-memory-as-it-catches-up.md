# A store ran out of memory as it caught up

The tester of storage found it on real processes, at ac941e04.

## How it showed

A store with a heap of 256 MiB was paused for under a minute, while three shards took turns of 70 KB. It halted a few seconds after it woke.

## Cause

Each group could keep 96 MiB of entries that it had yet to apply, and each leader 32 MiB of proposals. Nothing bounded their sum.

## Fix

`LogMemory` gives all of a node's followers a sixteenth of the heap, and all of its leaders a twelfth. When the followers' part is spent, they drop their copies of the entries that are on disk, and refuse further entries until they can.
A leader drops the proposal, as it does when its own limit is reached, and the host sends it again. A group can always fill an equal part, so a busy one does not stop the others.

That was not enough for twelve writers of 15 MB on heaps of 256 MiB, with one store paused: stores ran out in four of four runs.
Writing large records without a second copy, and giving the inboxes only an eighth of a small heap, did not end that. A heap dump then showed five entries in memory, since each budget could be passed by one.
Now an entry must fit, unless its budget is nearly unused, and groups take turns to apply large entries (`LargeEntryTurns`).

## Cost

A follower that is far behind reads entries from its log that it had in memory.

## What is open

A node that has every role needed [a budget for all of them](large-turns-end-a-small-node.md).

## Tests

`ProposalsTest.manyGroupsProposeLargeEntries…`, `LargeEntryTurnsTest`, and `LogMemoryTest.followerCannotApply…`. `checks/defects/storage/large-turns-end-small-stores.js` has the twelve writers.
