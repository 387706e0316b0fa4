# The planted bug in the epoch check lost a write only in a lucky seed

This was a fault of a test. The product has no such bug.

## How it showed

CI failed after a day's work on speed. With `NO_EPOCH_CHECK` planted, none of the simulation's first 200 seeds ended in P1, a lost write. At a24f3ed5 one had: seed 25.

## The cause

The planted bug lets an ended tenancy's commit set an object's sequence back. If a successor holds the object, the shard refuses its next commit, and the simulation's check of the fence ends the run before the clients' verdict.
In seed 25 hosts released idle objects after 100 ms. A late commit with epoch 8 and sequence 8 overwrote epoch 13 and sequence 13 just when nobody held the lease. The next owner went on from there, so no commit was refused, and five commits were gone. Any change of timing could undo that.

No check has gone blind. These are the outcomes of seeds 1 to 200 with the planted bug:

| Source | Checks of leases and fences | Caught | As P1 | At the fence | Otherwise |
| --- | --- | --- | --- | --- | --- |
| a24f3ed5 | on | 37 | 1 | 33 | 3 |
| adae9137 with later tests | on | 37 | 0 | 32 | 5 |
| a24f3ed5 | off | 37 | 31 | 0 | 6 |
| adae9137 with later tests | off | 37 | 31 | 0 | 6 |

## The fix

Three tests of `PlantedBugTest` replace the one row.

- `aCommitComesLate_onlyWithNoEpochCheckIsAWriteLost` plays the scene `LateCommit` with every check on. An owner's commit reaches the shard after its successor has acknowledged a write. Of 500 seeds, all end in P1 with the bug, and all pass without it. CI plays three, and demands both of each.
- `withNoEpochCheck_randomFaultsLoseAWrite` demands P1 of the same 200 random seeds, without the checks that end a run before its verdict.
- The row itself now demands that the unchanged simulation catches the bug at the fence.

Each search ends within its first few seeds.
