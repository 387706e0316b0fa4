# Replacing the replicator of a newcomer stopped a change of voters for good

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. A newcomer that was over 1,000 entries behind when the watchdog replaced its replicator caught up, but never became a voter.

## Cause

JRaft waits for a callback from the very replicator that it started for the newcomer, and drops that callback when the replicator is stopped. The leader then stays in the change of voters for its whole term.

## Fix

If the stalled replicator is that of a peer which is being added, the leader steps down. The next leader begins the change afresh.

## Cost

One election, in a case that has not been seen to arise by itself.

## Tests

`ReplacedReplicatorTest`, which failed without the fix.
