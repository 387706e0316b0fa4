# Two replicas that had missed the end of a move deposed every leader

Schedule 366 found it, in a run at f2a5d4d2. That seed did not replay, so the cause is from its trace and from reading.

## How it showed

The leaving and the arriving replica were cut off just after the joint entry of their move. The other two finished the move, and later went on as two voters.
Once the cut had healed, the leader was deposed every 1.6 s, each time that it called the arriving replica. Writes went on between the elections, but the move never ended.

## Cause

Both replicas took themselves for partial voters. Whoever grants such a replica's pre-vote must move to its term, and they granted each other's, five times a second.
So their terms rose faster than the leader's, which gains one with each election. They never heard from a leader whose term they would accept.

## Fix

A partial voter that finds no leader rests for 4 s in every 12. While either rests, neither term rises, and one election overtakes both.
They cannot simply refuse each other, since one may need the other's vote, and the move to the term is needed for safety. Only timing has changed.

At first we let them ask ever more rarely instead. Schedule 25 then had no leader for 23 s: by our reading, two that had restarted together kept asking at the same moment, and each held back for the other.

## Cost

If only a partial voter can be elected, and the group has been without a leader for 8 s, that can take up to 4 s longer.

## Tests

`ElectionTimerTest.partialVoterHearsOfNoLeader…` fails without the fix, and `twoPartialVoters…` with its first version. No test stages the whole sequence.

A second tester read both versions, and ran drains, cuts and restarts against the first with no group stuck. That found no fault, but did not stage two partial voters.
