# Two replicas that had missed the end of a move deposed every leader

Schedule 366 found it, in a run at f2a5d4d2. That seed did not replay, so the cause is from its trace and from reading.

## How it showed

The leaving and the arriving replica were cut off just after the joint entry of their move. The other two finished the move, and later went on as two voters.
Once the cut had healed, the leader was deposed every 1.6 s, each time that it called the arriving replica. Writes went on between the elections, but the move never ended.

## Cause

Both replicas took themselves for partial voters. Whoever grants such a replica's pre-vote must move to its term, and they granted each other's, five times a second.
So their terms rose faster than the leader's, which gains one with each election. They never heard from a leader whose term they would accept.

## Fix

A partial voter waits between its pre-votes for a quarter of the time that it has been without a leader, and at most 4 s. One election then overtakes both.
They cannot simply refuse each other, since one may need the other's vote, and the move to the term is needed for safety. Only timing has changed.

## Cost

If only a partial voter can be elected, and the group has long been without a leader, that can take up to 4 s longer.

## Tests

`ElectionTimerTest.partialVoterHearsOfNoLeader…` fails without the fix. No test stages the whole sequence.
