# Dead letters are counted twice in a transfer

The author of transfers found this, and [listed it as a limit](../moving-shares.md#limits).

## How it showed

While shares moved, `status` and `tenure.store.dead.letters` counted the letters of the moving objects in both shards, until the sweep had ended. Listings were right.

## Cause

A shard's count follows its index, which has every lease in its table. Neither the commit nor the verdict of a transfer touches a row, so nothing took the hidden copies out.

## Fix

While a shard takes part in a transfer, it counts only the objects that it serves, by a scan of that index off its loop (`ServedDeadLetters`). A second stored count would have changed the format.

## Cost

During a transfer, each report of a replica reads the lease of every object that has dead letters. The count is then one report old, so the sum can still be off for a second or two around the commit.

## Test

`DeadLettersInTransferTest` fails without the fix.
