# A draining third replica whose successor had died left two voters

A reviewer saw it in the code, and a test then showed it.

## How it showed

A group had [two voters](../two-voters.md). Its third replica came back on a store that was draining, so the map gave its seat to another store, which then died.
With no further store to take the seat, the group kept two voters for good, although the third was running. The loss of either would have stopped it.

## Cause

A leader adds only the members that the map wants. The coordinator called a move off if its newcomer lived and stalled, or if the new voters had lost their quorum. Neither held here.

## Fix

If the newcomer of a group with two voters is gone and has no successor, the seat goes back to the member that was leaving (`Evacuation.mayVoteAgain`). That member must be alive, have its role, and not have been failing within the last hour.
The drain then waits for another store, as it does among three voters. `testing/models/moves.pml` already lets a move be called off at any time.

## The first fix did nothing on real processes

A tester found that. It asked that the member be not stuck. But no leader sends entries to a replica that is leaving and has no vote, so it reports that it is stuck after 15 s. The third in the first test never said so.

A report now tells a replica that has stopped, or keeps stopping, from one that only waits (`ReplicaTrouble.is_failing`). The coordinator remembers that for an hour, since a replica on a full disk looks well again once it has nothing to write.
The seats go back only as fast as other repairs go. A seat does not move on again until another store can take it, or the move back has [stalled](../../server/modules/coordinator/src/main/java/io/tenure/coordinator/placement/StalledMoves.java) for 10 minutes.

## Cost

The group still has two voters until the newcomer has been silent for `--repair-after`, and for up to an hour after the third's disk has been mended.
Reports have a new field, which an older coordinator ignores. An older store does not set it, and a disk that hangs raises no error. Such a store is offered its seat like any newcomer, and that move is tried again after 10 minutes, then 20, and so on.

## Tests

`ShrunkGroupsTest.theThirdDrains_…` fails without the first fix, and the two cases `theDrainingThird…` without the second. `ReplicaHealthTest` covers the report.
`checks/defects/draining-third-leaves-two-voters.js` failed with the first fix alone, and passes with both.
