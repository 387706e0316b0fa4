# A stall that had passed left a tenancy of 12 s, so the next crash took too long

It was found by a tester who tried to break [the longer tenancies for slow disks](slow-commits-outlast-every-tenancy.md), which had caused it.

## How it showed

Syncs took 3.2 s for a while, and were then quick again. An owner was killed 8 s later, and its objects were down for 12.6 s (`checks/defects/long-tenancy-outlasts-a-stall.js`).

## Cause

A tenancy could be lengthened to 12 s, and stays long for 15 s after the last slow commit.

## Fix

It is lengthened to at most 8 s. So a shard whose commits take about that long cannot serve, but no call could wait for two of those anyway.

## Tests

`SlowCommitsTest.homeIsLostJustAfterALongStall…` fails without the fix, and the script exits with 0.

The same tester found that a leader's pause then added a grace of 5 s, which had grown with the tenancy (`checks/defects/grace-prolongs-a-long-tenancy.js`). The grace is now at most 2 s, as with the longest `--failure-timeout`. `ExpiryTest` shows that.
