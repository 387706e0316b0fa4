# A leader's pause still prolonged the long tenancy of a dead host

It was found by a tester who tried to break [the shorter grace](long-tenancy-outlasts-a-stall.md).

## How it showed

A host with a tenancy of 8 s crashed, and its shard's leader paused for 0.7 s shortly before that tenancy ran out. The objects were down for 10.7 s (`checks/defects/grace-prolongs-a-long-tenancy.js`).

## Cause

A leader that has stood still gave every tenancy a grace of up to 2 s, even one whose host had been silent for 7 s. The failover itself came after that.

## Fix

A lengthened tenancy whose host has been silent for over 3 s now lasts at most 200 ms beyond its own end or that of the pause, which is enough to read the renewals that came during the pause. Any other tenancy would have ended by then. A new grace never shortens one that is running.

## Cost

After a long pause of its leader, a living host with a lengthened tenancy is more likely to lose it and claim its objects again. That is safe, since no tenancy ends before its length has passed.

## Tests

`ExpiryTest.leaderStallsLongAfter…` fails without the fix. Two more cases show what grace remains. The script now exits with 0, after an outage of 8.4 s.
