# Freeing the disk after a deletion

## The problem

With `0af4bc01`, an object of 1,140 MiB was moved to another shard and then deleted. After two minutes and a restart, a store's tables took 2,508 MiB.
Deleted rows lie in the table's files, in the last checkpoint's links to former files, and in the log. Only further writes cleared any of the three.

## How much is dead

| Option | Why not |
|---|---|
| Count deletions as they are written | A thousand rows of a megabyte can matter more than a million small ones. The count is lost in a restart, and a table from a peer or an older release has none |
| The files' own counts of tombstones, or RocksDB's trigger on them | They know no sizes either, and a deleted range counts as one |
| Merge every table now and then | It rewrites large shards for nothing |
| **Sample the files** | This is what we built. The others were rejected by reasoning |

`DeadShare` finds the rows at 128 evenly spaced bytes of the files, and looks whether each is still there. It runs after a start and after deletions, with rests of a hundred times its length, up to two minutes.

## How to merge

A table is merged whole once 5% of it is dead. After a merge it rests for three minutes, or for longer if its share of time spent merging would exceed the share that the merge frees.

- **`compactRange` was the first idea.** It queues on a thread that all tables share, and Java cannot take it off that queue, so closing one replica could wait for another's merge.
  `compactFiles` runs on the caller's thread, and closing the table ends it.
- **Merging only the files around the dead rows** would free a small share of a large shard too, and need less room. But with universal compaction a new file spans nearly all keys, so any merge
  that takes in a new tombstone grows to the whole table. It needs files that are cut at fixed keys, and was not built.
- **`RocksDB.flush` would have been a bug.** It flushes one column family, and a crash would then part a commit from its key's result. `getLiveFiles` flushes them together.
- A merge waits for the snapshots that were open when the rows were found dead, since it would have to keep those rows. It also waits for room on the disk.

## Checkpoints and the log

`SpareSpace` deletes nothing. It asks for ordinary checkpoints early, at most one a minute, and a follower that is catching up holds these back like any others. So the restart gate and the repair of
damaged tables meet no new state. The log also begins a new file then, since up to 16 MiB would otherwise stay.

We first meant to shorten every log after a few minutes. But a follower that has been away would then need a large shard's whole table where a little log would have done. So early checkpoints
follow only a merge, or files of a tenth of the table's size that only a checkpoint can drop, or a log that is larger than its table after a deletion or a restart.

## Results

Three nodes shared five cores with their load, and the data fitted into the page cache. Each figure is from one run.

The moved object's 1,144 MiB left the old shard, and after its deletion the new one, in merges of 3 to 9 s. One store's whole folder took 24 MiB half a minute after the deletion.
With round trips of 30 to 150 ms, other writes had a p99 of 96 ms in that half minute, and 88 ms at rest.

In a second run, one shard lost six million rows in a scattered order. Half a minute later a map of 460 MiB was cleared in another, beside as large a map that stayed, and such an object was deleted in the third.
Clients wrote nothing from 40 s after that, and one node was then killed and restarted.

| MiB in each store's folder | a | b | c |
|---|--:|--:|--:|
| When filled | 2,735 | 2,615 | 3,709 |
| 40 s after the last deletion | 603 | 944 | 2,446 |
| 106 s | 510 | 811 | 523 |
| 197 s | 462 | 468 | 463 |

The rows that stayed take 459 MiB, and all were read back. In the first 40 s, 200 other writes a second had a p99 of 7 to 12 ms in each five seconds, against 9 ms before.

## Limits

- The merge is paced only by its one thread, its low priority and its rests. We did not try a disk that is the bottleneck.
- While the cores were full, merging 1.4 GiB of small rows took 80 s. So a shard of some tens of GiB will need more than ten minutes.
- A value that was overwritten does not count as dead, even if its map was cleared in between. Otherwise every table of counters would be merged every three minutes.
