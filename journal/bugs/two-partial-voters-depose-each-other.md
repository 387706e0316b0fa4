# Two partial voters spoil each other's elections

It cost availability, and lost nothing. We found it by running the tests of one group with delays added.

## How it showed

A move replaces c by d. Only those two have the entry that begins it, b is behind, and the leader a dies. One of c and d must be elected and pass its log on, so that b can lead. On overloaded cores that took over 10 s in 2 of 96 runs with no delay, and in 8 of 96 with 75 ms added to each message to c. With 250 ms, one run had no leader after 30 s.

## Cause

Both are partial voters, and so have the last rank. `ElectionTimer.granted` breaks no tie between them, so both hold back together, and then both ask every 200 ms. Each pre-vote that is granted to one raises the term past the other's election. They lost their leader at the same time, so they also rest at the same time. We read this in the code, and the trial below supports it, but we did not trace the messages.

## What was tried

We let the one with the lower name go first. Under a heavier load than above, the runs that took over 10 s fell from 21 of 61 to none of 86 with 75 ms. With 250 ms they fell from 20 of 76 to 10 of 82.

We did not keep that. It does not end the bug, and the one that goes first then never holds back. If it cannot win, because its log is lower or it cannot reach b, it could keep the other from winning for much longer than now. A fix has to make the two take turns.

## Fix

The two take turns (`PartialVoterTurns`). The one with the higher name falls silent for four time-outs when it grants the other a pre-vote. The other gives way in the same manner once it has been asking for three.
We did not repeat the trials under load above with this fix.

## Tests

`MembershipTest.…_andOneIsFar_oneLeadsInTime` demands a leader within 10 s, with the same delays as before. `ElectionTimerTest` demands that each of the two gets time alone, also when neither wins.
