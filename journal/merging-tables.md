# Merging a table's files

## The problem

Merges took 2 to 12 µs of a request of `peak`, depending on the seconds in which one looked. RocksDB's universal compaction rewrites a whole table whenever it has tripled, and takes an older run into a merge as soon as the newer ones are as large.
That is right for rows that are overwritten. Ours are mostly events and entries of logs, which never change, so such a merge only copies. Replicas with like loads also did it at the same moments.

One pass over all that `peak` writes costs about 2 µs of a request. The results of keys are [never merged](expiring-rows.md).

## The options

We had found before that [no setting of RocksDB's helps](sorted-runs.md#the-options). So we simulated its rule beside one of our own, for a shard that writes 3 MB/s and already has 400 s of that. Figures are the MB/s that merges read, and in brackets the mean number of runs that a read must ask.

| | 10 minutes | 20 minutes | 1 hour | 10 hours |
|---|--:|--:|--:|--:|
| RocksDB, from 12 runs on, as before | 3.7 (7) | 6.0 (7) | 8.0 (7) | 10.7 (8) |
| The same from 28 | 4.4 (13) | 4.2 (14) | 6.9 (15) | 9.7 (16) |
| Only if the largest run grows sixfold | 4.8 (8) | 4.7 (8) | 6.5 (9) | 7.9 (12) |
| **The same, tenfold** | 2.5 (10) | 2.9 (12) | 4.5 (13) | 6.5 (17) |
| The same, twelvefold | 2.9 (11) | 2.6 (13) | 4.0 (15) | 6.3 (19) |

`MergePolicy` is the tenfold rule. Each table draws its own factor between 8 and 12, so that replicas are not due together. RocksDB still makes the merges, on two threads of the node's, of which one is for those of a gigabyte or more. They have the lowest priority, and are in the batch class, so a loop that wakes interrupts them.

## What it gained

`WriteCosts` applied ten minutes of one shard's writes at `peak`. The two builds ran side by side, once, on three cores of a busy machine. Figures are µs of merging for a write on one replica, since the start. A request is 1.8 of those.

| After | 150 s | 270 s | 390 s | 510 s | 600 s |
|---|--:|--:|--:|--:|--:|
| Before | 0.91 | 1.03 | 2.16 | 1.94 | 2.04 |
| Tenfold | 1.03 | 1.31 | 1.33 | 1.40 | 1.53 |

So merges take a quarter less over ten minutes, and have no step. The next tier is first due after about half an hour, and the simulation says that they then take nearly twice as much. That was not run.

In the same run, two smaller changes took applying from 1.46 to 1.28 µs, and sorting and writing from 2.76 to between 2.25 and 2.6. A row is now written as soon as its place is known, while it is in the processor's cache, and a lease is found once for each entry. A new file is brought into the page cache without being copied. They were not measured apart.

One profile of a cluster at the full rate, at 118 µs a request on a busy machine, then had 4.1 µs of merging, 5.6 of writing tables and 11.3 on the groups' thread. That **misses the budget** of 10 for all three.
More than half of the writing is RocksDB's own work for each row. Only fewer rows would lower that.

## What it costs

- A read asks more runs. A lookup of an unused key took 8 to 12 µs in that run, against 6 to 8. We [read less](reading-tables-less.md) instead.
- Rows that are only overwritten could take ten times their space. So the [reclaimer](freeing-the-disk.md) also counts replaced rows, and merges a table of which they are half. It looks whenever a large table has grown by half.
  At first it looked at every table that had grown by a quarter. A survey takes about 0.3 s, and in the first minute of a benchmark that showed as 4 to 10 µs of a request.
- A table of some tens of gigabytes has more large runs than RocksDB has levels. Some merges of a few gigabytes then write into level 0, and we expect small merges to wait for those. That was not run.
- RocksDB no longer slows writes when merges fall behind. They now wait once 64 runs have piled up, without slowing before that.

## What was not built

| | Why not |
|---|---|
| Many events or keys in a row | By the profile it would save about 0.8 µs of a request each. It needs a second form of row in moves, transfers, backups and erasing |
| No compression in files that will be merged within minutes | An estimated 0.3 µs, for nearly twice the bytes |
| Followers fold seconds of entries by object | Followers now apply in bursts, and take 0.9 µs of a request each. A busy lease is written once for each buffer already |
| Pacing merges by a rate | RocksDB's limiter slows flushes too, and so checkpoints |
