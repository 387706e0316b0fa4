# A small update failed for good after 23 runs

The tester of SQL found it.

## How it showed

An `UPDATE` of a few bytes in each of 3,500 pages worked 23 times, and then always failed with "the turn wrote more than 16 MiB".

## Cause

A page is a base and a chain of changes. All chains fell due in one turn, which was charged for their new bases. It failed, so none was ever folded. The first write to a page that a large migration had staged rewrote it too.

## Fix

A turn folds only with the room that its own writes leave, the longest chains first, and extends the others (`PageRows.finishChanges`). From format 4 on, a staged page can be extended too.

Not charging for folds would have allowed commits of over 32 MiB. Folding as upkeep would have committed the earlier steps of an open transaction.

## Cost

A chain can grow beyond 24 rows for a few turns. It has room for 127, so turns that always come within about 1 MiB of the limit can still fail.

## Tests

`SqlFailuresTest` and `SqlMigrationTest`.
