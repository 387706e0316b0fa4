# A replica that crashed just after it had caught up still counted as emptied

The schedules found it, in a developer's run of twelve seeds.

## How it showed

A group was moving from a2 to a1, and b1's disk was emptied. a1 caught up, helped to commit an entry, and lost power 4 ms later, and then the others restarted too.
The group waited for good "for the disks of a1 and b1, which started empty", although a1 had every entry.

## Cause

A replica [counts as emptied](two-missing-volumes-roll-a-shard-back.md) while it has the file `meta/refilling`. That file goes at the first tick after the log has reached the floor, which may be a quarter of a second after the replica has acknowledged those entries.

## Fix

The file now names the floor. A replica whose log has reached that floor when it starts does not count as emptied. If the file names none, it counts as before.

## Cost

One more sync when an emptied replica is let in. The file is no longer empty, and earlier versions do not read it.

## Tests

`RefillMarkerTest.itsLogHasReachedTheFloor_…` shows it. The schedule cannot be replayed exactly, since any change to the server's timing gives a seed another run.

A second tester killed a refilling voter while the file named its floor, and took the other voter's disk away. Below the floor the shard waited for that disk, and at the floor it went on with every write, so the fix held.
