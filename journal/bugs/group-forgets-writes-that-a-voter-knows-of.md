# A group forgot writes that a voter knew of

The tester of storage found it on real processes, at ac941e04.

## How it showed

c lagged. b restarted on an old disk, and was let in with the floor of a. Before b had caught up, a restarted without its volume.
The shard went on with no `vouch`, and a counter that had been acknowledged as 101 read 1.

## Cause

The gate of b had heard that those entries were committed, but its answers named only its own log. So the gate of a found nothing missing.

## Fix

A replica that has not reached its floor passes on that floor, and the highest commit that it has heard of (`Testimony.Hearsay`). A gate stays shut if no voter's log reaches that commit.
It also stays shut if none reaches a voter's floor while another voter is emptied, since a restarted holder may not have known its entries to be committed.
What an operator has given up is no longer passed on.

## Cost

Availability: a group now waits for the missing volume, or for `vouch`, where it used to go on. That includes a floor whose entries were never committed.
An older release ignores the two new fields, and its answers count as having heard nothing, so the protection is whole once all three replicas are upgraded.

## Tests

`LastCopyTest.holderRestartsWithoutItsVolume…` fails without the fix. `hearsay.pml` finds a loss with `KEEP_COMMIT`, and another with `KEEP_FLOOR`. `./tenure schedules --rounds last-copy` finds the first in the old code.
