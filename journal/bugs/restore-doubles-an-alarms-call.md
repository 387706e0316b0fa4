# After a restore, an alarm's calls were applied a second time

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

An alarm rang after its own shard's snapshot, and its call got into the callee's. After the restore it rang again, under a new key, and the callee applied the call again (`checks/defects/restore-doubles-an-alarms-call.js`).

## Cause

Between the snapshots a backup held back messages and answers, but not calls.

## Fix

A call is not sent while its shard holds messages. The host knows of the hold in time, because a key that the snapshot lacks was saved by a later commit, and the call waits for that commit's result. Probes for cycles still go.
`testing/models/calls.pml` holds with the rule, and breaks without it (`CALLS_NOT_HELD`).

## Cost

Calls wait for the hold, as their answers already did. If a backup dies, that is up to 5 s, and the call then times out and can be retried.

## Tests

`SavedWorkTest.callersShardHasTakenItsSnapshot_noCallLeavesUntilTheHoldEnds`, which fails on d105f5d5. The script exits with 0.
An independent review read the hold against resends, nested calls and releases, and found no fault.
