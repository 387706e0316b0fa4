# Clearing many maps held up a host's other objects

It was found by a tester of objects.

## How it showed

A turn cleared 1,024 maps, which is within [the limit](clearing-many-maps-costs-a-host-its-tenancy.md). Another object of the host waited for 1.1 to 1.5 s, and on busy cores the host lost its tenancy.

## Cause

The host copied the object's whole cache for each cleared range, once in the turn and once more on its loop.
With that mended, the other object still waited for 0.6 s. For each range, a store visited all the object's rows in its write buffer.

## Fix

`StateCache.clear` changes only the stretches that the range touches. A commit does so in place, as it does for its writes, and a turn makes one copy for all that it clears.
A store deletes the ranges of one commit in a single pass (`RangeDeletion`).

## Cost

None.

## Tests

In `ClearingTest`, the turn and its commit allocated 580 MB without the fix, where 64 MiB are allowed. Its other case compares overlapping clears and rollbacks with a model.
`RocksTableTest` checks which rows the store's single pass deletes, but only the script shows its speed.
`checks/defects/clearing-many-maps-stalls-a-host.js` passed three times of three, with waits of 136 to 328 ms on shared cores. Its control waited for 169 ms.

A second tester compared about 2,000 turns, with overlapping clears of up to 1,000 maps, deletions and rollbacks, with a model through moves, pauses and crashes (`checks/defects/many-senders-and-clears-through-faults.js`), and ran `storage-in-crashes`. Nothing differed.
