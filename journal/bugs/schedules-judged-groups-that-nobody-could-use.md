# The schedules reported lost writes in groups that nobody could have used

A run of seeds 1 to 300 at dd5394fe found it. Seeds 142 and 288 failed with `lost-write`, and 184 with `no-progress`. The first two were errors of the checks.

## How it showed, and the cause

**Seeds 142 and 288.** A new store's shard elected a leader, but the coordinators never heard of that. A founder went away, so [the shard began again](store-that-dies-as-it-joins-fails-every-edge.md) with new replicas.
Edges, listings and restores use a shard only once the map calls it founded, so it held nothing. But the schedules' load runs inside every leader, and the checks held the new replicas against the old ones' history.

**Seed 184.** A newcomer lost power half a second after it was let in, before its disk said that it had caught up. Another voter's disk was then emptied. A quorum had started empty, as far as any node could tell, so P6 lets the group wait for an operator.
We first excused that in the checks. Then [the replica was mended](refilled-replica-still-counts-as-emptied.md), and the check is as strict as it was.

## Fix

If the map retires all replicas of a group that it has never called founded, the group gets a new history. Its old replicas are still held against the old one, but need make no progress. A founded group is never excused.

## Cost

None.

## Tests

With only this change, seeds 142 and 288 pass at dd5394fe, and their traces show the same groups beginning again.

A second tester read the change, found it right, and saw no way for an honest client's write to reach a group that later begins again. On that review, a partition is excused only while no shard has hosts, and no group that any earlier map has called founded.
