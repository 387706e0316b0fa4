# A draining third replica whose successor had died left two voters

A reviewer saw it in the code, and a test then showed it.

## How it showed

A group had [two voters](two-voters.md). Its third replica came back on a store that was draining, so the map gave its seat to another store, which then died.
With no further store to take the seat, the group kept two voters for good, although the third was running. The loss of either would have stopped it.

## Cause

A leader adds only the members that the map wants. The coordinator called a move off if its newcomer lived and stalled, or if the new voters had lost their quorum. Neither held here.

## Fix

If the newcomer of a group with two voters is gone and has no successor, the seat goes back to the member that was leaving (`Evacuation.mayVoteAgain`). That member must be alive, have its role and not be stuck.
The drain then waits for another store, as it does among three voters. `models/moves.pml` already lets a move be called off at any time.

## Cost

None. The group still has two voters until the newcomer has been silent for `--repair-after`.

## Tests

`ShrunkGroupsTest.theThirdDrains_…` fails without the fix.
