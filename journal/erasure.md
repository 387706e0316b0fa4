# Erasure

A deleted object's text was on three disks 14 minutes later, and had been copied to a store that joined afterwards. Logs are cut and tables merged only to save space, so an idle shard kept everything.

## The deadline

| Option | Verdict |
|---|---|
| RocksDB's periodic compaction | Automatic compaction is off, and it would not touch the log, the checkpoint or the manifest |
| A key for each object, which is then destroyed | The keys would need the same scrubbing, every row would be encrypted apart, and overwritten values would stay readable |
| Track which files have dead rows | Nearly every file of a busy table has some |
| Rewrite each table twice within the deadline | Chosen. No write pays for it |

Each replica goes by its own clock, and a scrub changes nothing that a reader sees. It counts only once the old files are seen to be gone, so a step that was forgotten shows as a scrub that never ends.

That happened. A family of expiring rows was merged into level 0, but a sorted run that overlaps nothing lies in the last level, and RocksDB refused. No test had written enough for a sorted run. The scrub also began again from the first family, four times a second. A timing with 20,000 objects found it.

## Erasing

`erase` is a deletion and then a purge, the same that clears [a jurisdiction's](jurisdictions.md) old copies. Every shard takes part, since an object's earlier homes and shares' earlier shards may have dead rows, and nothing records which those are. So the cost goes by the size of the cluster, and not by the number of objects.

- **Pending messages stay.** Their receivers count them, and they were confirmed as saved. The command waits a little, and then names the object.
- **A count of erasures bars restores,** and not a time. It lies in the object's own row for restores, so it moves and is backed up with it. A restorer that does not send it is refused.
- **Results carry that count too.** The first purge went by the name alone, and so also expired the keys of calls that had created the object again. A tester found that, and the reasons for closed sockets and refused messages, which outlive a deletion.
- **Results must not travel during a purge,** since each shard looks once. Transfers wait, but a steady stream of erasures starved them, so the plan that ends a round may order some. A jurisdiction's purge and a move leave erased results behind.
- The archive's scrub first kept the keys of rows that a move had brought, and a map's keys are data. The search saw that only once it unpacked the archive's log files too.
- The first version left the dead letters on disk: a turn that deletes its object ignored every later clear, even of rows that a deletion keeps. The search of the files found that.

## Timings

One run on six cores of a busy machine. There were four regions of one node each, with a 90 ms from the others and those 10 ms apart, and 20,000 chats with 800 bytes each. Sixteen clients in b wrote meanwhile, with no failure.

| | Took, s | Their p99, ms | Their longest wait, ms |
|---|--:|--:|--:|
| Nothing | | 24 | 29 |
| `jurisdiction add`, for all 20,000 | 36, of which 24 for the moves | 78 | 487 inside, and 170 for other objects |
| `erase` of one | 7.7 | 18 | 22 |
| `erase` of 5,000 | 21 | 28 | 42 |

Other objects wait longer during the moves, because each move has the heir of its share let go.

The cost of scrubbing at `peak` has not been measured.
