# An idle host took a longer way to its quorum for overload

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

The near region crashed, so commits took 250 ms longer. The host refused nearly all writes for up to two minutes (`checks/defects/longer-commits-pass-for-overload.js`).

## Cause

All of a commit's time above the least of the last two minutes counted as queueing. Edges shrank their limits to 16 calls, which could not shorten it. The worst shard's delay was also reported for all the others.

## Fix

Extra time counts only while the answers find the commit window full, which is when calls do wait for the shard. A smaller limit empties the window, so this pressure always answers to it. Each reply carries the pressure of its own shard.

## Cost

Under a flood of a shard, commits may take up to the window's target, 4/15 of a tenancy, before edges hold back. That was 200 ms more than usual.

## Tests

`HostAdmissionTest`: a longer way causes no pressure, and a flooded shard still does. An independent review saw the case of the longer way fail without the fix. The script passes with a longest wait of 0.6 s.
