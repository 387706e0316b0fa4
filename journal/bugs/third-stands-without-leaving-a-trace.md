# The third member of a forgetful pair stood without leaving its term behind

A tester of the core suspected it from reading the code, and a review of the gate confirmed it.

## How it showed

When [the third passes its log on](two-voters-ignore-a-third-that-has-every-write.md), it stands as a partial voter. Its pre-votes did not say so, so the voters did not move to its term, as the first rule of `JointConsensus` demands.
Without that rule, `testing/models/joint.pml` finds two leaders in one term. We saw only the missing mark, and not two leaders, which would take further restarts from old disks during that election.

## Cause

`RaftNode.isPartialVoter` went by the voters in the log, which name the third only once it has been elected.

## Fix

It goes by the voters among which the replica would stand.

## Cost

The third now stands last, like any partial voter, which adds up to one election time-out.

## Two suspicions that were cleared

- *A third with an old map could vote itself back in,* since it does not heed newer revisions of the map. But it needs the votes of both voters, and stands only after both have restarted. They have their map confirmed first, and then ignore a replica that it has retired.
  A third that is only on its way out [leaves the two as the only voters](vouch-beside-a-spare-store-empties-a-shard.md), and the move goes on from there.
- *A third could pass on entries that were never committed.* It does, as any leader of Raft may. No client was told that they had failed.

## Tests

`ForgetfulPairTest.allStart_…` fails without the fix. It and `theThirdHasBeenRetired_…` cover the two suspicions.

## After a checkpoint

A reviewer saw that `RaftNode.isPartialVoter` compared the override with the log's record of the voters, whose id changes with every checkpoint. JRaft kept the override, so a member without a vote that made a checkpoint while it stood asked for pre-votes as a full voter again.
It now asks JRaft whether the override is in force. That costs nothing, and `PartialVotersCheckpointTest` fails without it.
