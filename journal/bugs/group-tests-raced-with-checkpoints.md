# Tests of one group depended on when checkpoints were made

We found it by reading the tests, after [another had failed by chance](group-tests-stopped-a-replica-too-early.md).

## Cause

The fault was in the tests, in three ways.

- A replica's first checkpoint comes earlier or later by the group's number, which depended on the order in which the tests ran. With every third number, `DivergentLogTest.offeredCheckpoint…` and `DamageTest.logBeginsBeyondTheCheckpoint_…` met a checkpoint that they did not expect, unless they were quicker than it. With such a number and slower polling, each failed in two of three runs.
- `Group.writePastCheckpoints` could return while a further checkpoint was under way, or not yet counted in the status. `RefillTest` then read too low a count, and `DamageTest` walked through a folder that was being replaced. We did not see either fail.
- `DivergentLogTest.appendBuildsOn…` took it that a follower makes about as many checkpoints as its leader. One that lags makes fewer.

## Fix

The groups' numbers are all multiples of three. `writePastCheckpoints` waits until no checkpoint is due or under way, and the status is current. The last test writes until the follower has made its two.

`PartialVotersCheckpointTest` had two fixed delays, and read the count of checkpoints too early, so it could pass without testing anything. It now waits for the newcomer to be a partial voter, and then for its checkpoint to end. Without [its fix](../README.md) it failed in four of four runs.

`DerivedDataTest.…andTheThirdDeclinesEveryOffer_…` takes 23 of its 30 s with two offers. A third replica whose checkpoint and commit mark are both old would get a further offer, 5 s later. We did not see that. The test now waits for the mark, so there are two at most.

## Cost

None.
