# Applying the log

## The problem

Applying was the largest part of a counter write: 95 µs of 375 on three replicas, at 12,000 writes/s. Half of that was one
function of RocksDB's memtable, the search of its skip list. A row took 5.5 µs to insert, and a write was three rows: state,
lease and idempotency record.

It was not computing but waiting. On these virtual machines a miss in the processor's cache costs some hundreds of
nanoseconds, and each row meets about twenty. **So the thing to count is trips to memory**, here and everywhere else.

## What we did

`counters` at 12,000 writes/s on five cores of a busy machine, one run each. CPU is in µs a write, for three replicas.

| | Applying | Writing behind |
|---|---|---|
| Each entry's rows straight into the memtable | 95 | |
| Rows appended to a buffer, and sorted by another thread when it has 4 MiB | 36 | 10.7 |
| The sort by four bytes at a time, instead of by comparisons | 29 | 3.3 |
| Fewer and larger entries (see [batching](batching.md)) | 21 | 4.4 |

The log is already the write-ahead log, so a table may be as far behind as it likes. A buffer is one array, with a chain
through the rows of each hash: appending misses once, and leaves nothing for the collector. Sorted rows go into the skip list
each next to the last, and a row that was written many times goes in once.

**A small state lives in its lease.** A counter is then one row instead of two. The larger gain is in activation: a scan has to
look into every level, and took 71 µs at the median. Thirty thousand of those were going to be 2.4 s of a failover. Now counters
and chats need none (1 µs), and boards still do.

**Leases are cached as bytes**, and overwritten in place. As objects, finding one took seven hops, and each write left three more
objects to survive the next collection. In the test below, that took applying from 7.1 µs to 4.4, and collecting from 4.1 to under 0.5.

## Compaction

One replica of one shard of `peak` by itself, as fast as it goes: 1.3 million objects, then five million writes, which is four
minutes' worth. One run each, on busy cores. The table ends at 1.9 GB.

| | Applying, µs | Compacting, µs | Bytes written for each write |
|---|---|---|---|
| Levels; memtable 32 MiB; merge 4 files; checkpoint each 64 MiB | 7.9 | 15.0 | 2,107 |
| Universal; the same, but 6 files | **23.4** | 9.2 | 1,568 |
| Levels; 64 MiB; 8 files; 256 MiB | 5.5 | 6.9 | 1,338 |
| Universal; the same, but 10 files | 5.3 | 3.8 | 927 |
| Levels; 64 MiB; 8 files; 128 MiB; partitioned filters | 7.1 | 9.5 | 1,448 |

Universal compaction writes least, but now and then rewrites everything, which needs twice a shard's space. So at first we kept levels
(`9d57206`). A checkpoint each 256 MiB would keep 1.5 GiB of log on a store.

The 23.4 looks like a cliff that levels would reach too, later: a file's filter has outgrown its share of the cache, and is read
again for each key. We did not confirm that, but it went away with a larger cache, and filters and indexes are now partitioned.

## Compaction and the tail

The average was the wrong thing to look at. Three runs of full `peak` all went bad at about their fiftieth second. Nine replicas with like loads had
filled their first level at the same moment, and nine compactions took six cores of a machine that had no more than that to spare. One run each:

| | Cores for compacting, at most | Warm write p99 above the floor: in those seconds | in the whole run |
|---|---|---|---|
| Levels, three threads a process | | | 104 ms |
| The same, at the lowest priority | 6.1 | 95–143 ms | 78 ms |
| **Universal, 12 files, one thread a process**, run only when a core is idle | 1.5 | 23–28 ms | 28 ms |

Priority alone did little. We suppose that a virtual core which looks idle is half of a real one, whose other half is serving requests.
With one thread a process the tables take turns, and one that has had to wait merges more files at once, which is cheaper.

## Wrong guesses

- *Sorting 60,000 rows is nothing beside inserting them.* It was three times as much, because each comparison fetched two keys.
- *Files can be handed to RocksDB ready made, and skip the memtable.* Its Java interface cannot put a range deletion into such a
  file, so expiry would not be atomic with the rest. Not built.
