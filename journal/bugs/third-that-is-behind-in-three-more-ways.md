# A third replica that was behind could still let two forgetful voters go on

A review of the gate found three more cases of [that bug](third-that-is-behind-opens-two-forgetful-voters.md), and tests of the gate then showed them. None was released.

## How it showed

a and b were the only voters, and c had died while it caught up. The gate went on from c's log, although a disk that had not been started held later writes.

1. a was emptied, and b's old disk ended with many entries of an earlier term that were never committed.
2. Both were emptied, and the log that a had set aside came from an old disk.
3. a was emptied and b was old, but c did not know that its own entries were committed. It notes that once a second, and never syncs the note.

## Cause

The gate waited only if c knew of a committed index beyond the voters' logs. In the first case it compared indexes and not terms, in the second it left that test out, and in the third there was nothing to compare.

## Fix

- An answer also names the highest term that its sender knows to be committed, and a log of an earlier term does not count as having those entries (`ProbeRound.doVotersReach`). That holds for a learner's word too.
- The test is made for two emptied voters as well.
- If one of two voters is emptied, and the third has more than either of them has or has set aside, the gate waits for the emptied one's disk (`ProbeRound.emptiedBelowTheThird`).

These only add waiting to the rules that `testing/models/moves.pml` checks.

## Cost

Availability. Both voters may crash, and one lose its disk, in the round trip between the third's catching up and its getting a vote. If the third then has an entry that was never committed, the group waits for `vouch` at the emptied voter.
`Answer` has a new field. An older node leaves it out, and is then judged by its index alone.

## Tests

In `RestartGateTest`, the two cases `…aLongTailOfAnEarlierTermIsNoRemedy`, `twoVotersAreEmptied_…` and `theThirdIsAheadOfBoth…` fail without the fix. `ForgetfulPairTest.aVoterIsEmptied_…` shows the wait and its end with real replicas.
