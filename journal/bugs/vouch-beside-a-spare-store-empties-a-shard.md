# `vouch` beside a spare store emptied a shard

A tester who tried to break [the use of former logs](vouch-gives-up-a-former-log.md) found it. That fix had turned the loss of the last writes into the loss of all. It was never released.

## How it showed

a1 and b1 were [the only voters](../two-voters.md). b1 was lost for good, and a1 had damaged table files. It sent its former log to c1, which then had every write.
The coordinator gave the seat of b1 to the spare store b2. After `vouch`, a1 and b2 elected a leader with an empty log, and a quorum read got 0 of 2,671.

Tests then showed the same class without `vouch`. If the map had moved any of the three seats, two voters with old or damaged disks went on without the third's last entries, or waited for good.

## Cause

1. The third's log counted only while the map wanted all three as members. So it was passed over if one of the two voters was leaving, or the third itself.
2. The coordinator must not replace one of two voters, but only a leader tells it that there are two. Such a group has no leader once one of them is down.

## Fix

- Beside two voters that may have forgotten, the floor is the highest log of all the replicas that may be voters (`Placement.possibleVoters`). Whom the map wants has no say. A member that is leaving counts even if it has been made a learner.
- Each of those can pass its log on. It stands as if the two were still dropping it, and no longer as if they were gaining it (`ForgetfulPair`). So its entry changes no quorum, and does not depend on the map.
- The coordinator begins no repair while no leader says who votes. Only a leader could carry it out anyway. The gate does not rely on this, since a move may begin just as a group shrinks.
- A peer that an operator has given up is waited for again once it has answered. Otherwise a later round could lower the floor that this peer had set.

## Cost

Availability. The survivor of two voters can no longer be elected by a spare, unless that already had a seat. It needs the third replica, or a node under its partner's id.
If the third has more entries than a survivor that has restarted, it needs that node in any case, as it did without a spare. The third gets its vote back two entries later than before.

## The same among three voters

At first only the logs of *three* voters counted. A newcomer that had caught up, but was not yet named as a voter, could not pass its log on. If the voters that had the last writes lost them in that moment, `vouch` went on without the newcomer's copy.

Now the rule is the same for two voters and for three. If two of them are not witnesses, the floor is the highest log of all possible voters. The newcomer stands as if the group were dropping it: the new voters are the three, and the old ones are itself and two that are behind.
So no set has four members, and every quorum still has two of the three. Its log does not open a gate: if it knows of commits that no voter has had, the group still waits for a disk or for `vouch`.

This costs an election after a power cut in which only a newcomer has kept the leader's last entries. The group needs that newcomer until it has passed its log on, which [one of d105f5d5 cannot do](old-newcomer-with-a-tail-stops-a-partition.md).

## Other replicas without a vote

A partition's learner cannot stand in this way, and nor can a replica that is in neither set of a joint configuration. `vouch` [waits for such a copy](vouch-passes-over-a-learner.md).

## Tests

`testing/models/moves.pml` with `VOUCH_AT_GATE` holds, and elects an empty log with `THIRD_COUNTS_ONLY_WHILE_PAIR_STAYS` and with `LEAVING_THIRD_IS_IGNORED`.
With `SHRINK RETURNS_TO_A_ONLY DISK_FAULTS=2 MISSING_VOLUMES`, it elects a retired replica, before and after this change. The model lacks the rule that a replica ignores those that its confirmed map has retired, and held when we tried it with that rule.
These fail without the fix: `DerivedDataTest.…besideASpare_…` and `…aThirdThatIsLeaving…`, `ForgetfulPairTest.theMapHasGiven…`, `RestartGateTest.…DuringAMove_…` and `aPeerThatWasGivenUp…`, and `ShrunkGroupsTest.oneOfTheTwoIsGone_…`.
`checks/defects/vouch-beside-a-spare-store-empties-a-shard.js` passed with the gate's part alone, and passes with both.
Among three voters, `NewcomersCopyTest` and `RestartGateTest.…andANewcomerHas…` fail without the fix. The model holds with `VOUCH_FOR_A_COPY`, and loses an entry with `NEWCOMER_IS_IGNORED VOUCH_PASSES_OVER_COPIES`.
`checks/defects/vouch-passes-over-a-newcomer.js` shows it on real processes, where the shard read 0 without the fix.
