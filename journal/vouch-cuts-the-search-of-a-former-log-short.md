# `vouch` cut short the search for where a former log meets a peer's

The author of [an earlier fix](vouch-gives-up-a-former-log.md) saw it in the code, and a test then showed it.

## How it showed

a had set its log aside, and b was gone for good. The log of c ended with entries that a later leader had replaced, so a had to search for the entry at which the two parted.
An operator ran `vouch` meanwhile. The group went on from the log of c, without the last writes.

## Cause

`vouch` waited only while some log was changing. The search goes on by a MiB every 5 s, and changes no log until it succeeds.

## Fix

A replica says in its answers that it is searching, for as long as each offer goes further than the last (`FormerLog.isSearching`). Every gate counts that as progress. A search that has gone through the whole log, or is stuck, does not count.

## Cost

Availability. `vouch` takes up to 5 s longer for each MiB that the peer does not know to be committed. `Answer` has a new field, which an older node ignores.

## What is open

A tester of that earlier fix saw in the code that `vouch` also gives a former log up if one MiB of it takes over 8 s to arrive, or its receiver pauses for so long.
The gate cannot tell that from a receiver that has died, which is what `vouch` must get past. A longer wait would only move the limit.

## Tests

`DerivedDataTest.…andTheSearchForWhereTheLogsPartIsLong_…` loses the writes without the fix. `RestartGateTest.…andItsReceiverPauses…_expectedToFail` shows what is open.
