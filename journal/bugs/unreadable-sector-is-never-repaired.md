# An unreadable sector was never repaired

The tester of storage found it on real processes, at ac941e04.

## How it showed

One sector of one log file gave EIO. The replica failed at every start, and its node never turned ready. Wrong bytes in the same sector were mended at once.

## Cause

A failed read never counted as damage, since trying later may help.

## Fix

From a replica's second failure of its disk on, it reads all of its files (`BadSectors`). A file with a sector that keeps failing is replaced by a copy with wrong bytes there, and the usual salvage follows.
That covers logs, votes, tables and checkpoints alike. A leader that cannot read the checkpoint that it sends now checks it too.

Simply taking EIO for damage would have let a brief outage of two disks set both logs aside. So a sector must fail eight times before the disk has synced the copy, and eight times after. The original is kept, in a folder that ends in `.unreadable`.

## Cost

A replica that keeps failing spends up to a tenth of its time on such searches, unless its disk takes no writes. The originals take their space until an operator deletes them.

## Tests

`BadSectorsTest` has a bad sector in each kind of file, and a disk that recovers.
