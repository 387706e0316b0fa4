# Checking an erasure again destroyed later history

A tester found it, before the release of `erase --id`.

An erased name was written afresh and moved to another shard. `erase` with the same id deleted nothing, but no moment since the move could be exported or restored any more.

Every request ordered a purge. The new shard had no mark of the first one, and cannot tell the rows of an object that has arrived from erased ones.

The edge now tells each object that the final purge of its erasure is in the map, before it answers. A repeat leaves such objects out of its purge. It still has a round, which may be empty. Rounds end in their order, so the repeat waits for the first purge and collects every receipt again. Storing the first round's number was the other option, but that means nothing in a restored cluster.

The cost is one more commit for each erased object. A command whose object still has work under way purges twice.

So did one that was cut off between the order and that commit. A final purge now has an id that follows from its command and its erasures, and the map keeps the last 128 of those, in 1 KiB. A repeat of one gets a round without objects. To know every purge for good would take a record that grows with each erased object, so a repeat after 128 further purges, or with another list of names, still purges again.

A cluster that was restored from a backup taken during the purge had that record, but not the purge. So the record also names the cluster, and a repeat in any other purges again. `RepeatedErasureTest` shows that, and `PurgeIdTest` and `PurgeWishesTest` the command that is cut off.

The test is `ErasureTest.aLaterLifeHasMoved_…`, and the script is `checks/defects/history-fixes/checking-an-erasure-again-destroys-later-history.js`.
