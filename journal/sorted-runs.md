# Writing sorted runs straight into table files

## The problem

Of the 180 µs that a request of `peak` took, the tables of its three replicas took about 35: 14 to apply, 9 to sort and insert into memtables, 3 to 8 to flush, and 7 to merge. We wanted half of that back.
**This change gets about 5.**

A table [sorted 4 MiB of rows at a time](applying.md), and RocksDB then put them into a skip list that held up to thirty such buffers. So each row was sorted twice, and searching that list was the largest single item in a profile.

## The roofline

A write of `peak` is 380 bytes of log, and leaves about 2.4 rows: its key's result, half a lease, half an event and half a row of state. They make 200 bytes of file. RocksDB needs about 1.2 µs to encode, filter, compress and write those, and
about as much again each time that it merges them. A table of 300 flushed files has merged each byte twice. So in this format a replica cannot go below about 3.5 µs a write, which is 6 µs of a request. Memory and disk bandwidth are nowhere near their limits.

## The options

`WriteCosts` applies such writes to one real table. The rows of each part below ran side by side on four cores of a busy machine, once. Figures are µs of CPU for a write on one replica.

| 3 million writes | Sorting and writing | Flushing | Merging | Together |
|---|--:|--:|--:|--:|
| Before | 4.9 | 1.7 | 1.2 | 7.8 |
| The new buffer, of 4 MiB | 4.9 | 1.8 | 1.2 | 7.9 |
| Buffers of 32 MiB into the memtable (`75101894`) | 3.6 | 1.6 | 0.8 | 6.0 |
| The same with 64 MiB | 3.5 | 1.5 | 0.9 | 5.9 |
| **4.8 million writes** | | | | |
| Before | 4.3 | 1.6 | 1.0 | 6.9 |
| Buffers of 20 MiB into files | 2.9 | 0 | 2.4 | 5.3 |
| The same with 64 MiB | 3.0 | 0 | 1.9 | 4.9 |
| **The same with 128 MiB** | 2.8 | 0 | 1.1 | **3.9** |

Small files cost more merging, and wrote 527 bytes for each write instead of 350. So a buffer goes into files only if it is at least a quarter of a memtable, or if a flush would follow anyway. Other buffers go into the memtable as before.
That includes those that a snapshot ends early, and those of one very busy object, which end at 4 MiB because a scan copies all that its object has there.

**Tuning the merges gains nothing.** We simulated RocksDB's choice of files for thirteen settings of its trigger, size ratio and width. With as many files to search as today, none rewrote noticeably less. Each doubling of the first files' size saves half a merge.
A higher trigger would mostly put the work off until a short benchmark has ended.

We did not pack many key results into one row. The profile suggests that it would save under 0.7 µs a write, and it needs a new format on disk.

## What was in the way

We had [rejected this design before](applying.md#wrong-guesses), because the Java interface cannot put a deleted range into a file. The same library exports RocksDB's C interface, which can.

Neither interface takes the files of two column families in one step, and a key's result must never be on disk without its commit. So a run is committed by renaming a folder, and a start finishes what a crash has cut short (`SortedRun`).
The files are ordinary ones, so the format is unchanged. An older release would not finish such a run. It would have results for commits that it has yet to apply again from its log.

Two more things surprised us. RocksDB does not slow down such writes when merging falls behind, so a table with 24 unmerged files goes back to the memtable. And its writer drops the new file from the page cache, so we read it once.

## In a cluster

`peak` at 50,000 requests/s with 150,000 objects, on 20 cores of an otherwise idle machine, while [the peers' benchmark](entries-without-distance.md) used four others and the same disk. There were three runs of 35 s for each commit, in turn. They were too short for merges.

| µs a request | `7c84f733` | `bc0e4382` |
|---|---|---|
| Sorting and writing | 6.9, 6.5, 6.5 | 4.8, 4.5, 4.4 |
| Flushing | 4.8, 3.5, 3.7 | under 1 |
| Applying | 11.1, 10.3, 10.5 | 10.1, 10.5, 9.6 |
| All threads | 234, 205, 208 | 203, 209, 196 |
| Warm write's p99 above the floor, ms | 20.2, 16.8, 20.0 | 19.2, 23.0, 13.8 |

The newer commit also applies a write with less work. It decodes a key's record without generated classes, makes rows' keys without buffers, and has a lease cache with 16 ways instead of 8. **Those three gained nothing that these runs can show,** so we kept only the last. The
profile of applying has no peak left: finding the lease is a quarter, and so are decoding with the checks, making the rows, and storing them.

## What it costs

The busy tables of a node share a twelfth of its largest heap, with at most 256 MiB each, where each had 8 MiB before. The memtables that they no longer fill were outside the heap. But a node sizes its heap to twice what is alive, so a busy store is
larger than it was. A table that has been quiet for about a minute gives its share back.

The first snapshot of a busy table waits for its buffer to be written, which may take most of a second. Commits do not wait for that.

## Under faults

The tables of `torture` are too small for such runs, so we ran seed 41 once on a build whose buffers ended at 128 KiB and went into files. Two thirds of its table files were written that way. It had nine faults, among them two power cuts, a full disk and a failing one.
No answer was wrong, and no write was lost. But after the second power cut a write waited 13 s, which breaks the promise of 10. Three cold nodes and the clients shared four cores of an overloaded machine, where even an empty cluster took 27 s to be ready.

The usual build broke that promise too, with the same seed and as few cores. After two of its three restarts of all nodes, [a node halted](bugs/abandoned-upgrade-halts-an-edge.md). After the third, every group had a leader within 3 s of being let in. But for the next 15 s
the cold nodes served few calls, with a median wait of 2 to 6 s, and one probe saw no write for 8 s. So a shortage of cores is the likely cause of the 13 s. That run's logs were not kept, so this is not proven.

We also recorded a table's folder at each sync, rename, link and deletion of 1,500 random commits, with checkpoints and snapshots among them. From that record we built the folder as a crash would leave it, with and without its unsynced bytes and names.
All 1,397 different folders opened at a whole commit, and agreed with a model. Of those, 775 had the folder of a committed run.

One failure is worse for a run than for a flush. If the sync of the manifest fails while RocksDB takes a file in, it deletes the file, although the manifest may name it. The table then opens as damaged, and a replica builds such a table again from its checkpoint and its log.
