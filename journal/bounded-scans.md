# No read may stop a shard

## The problem

One object had a map of 60 million rows, of which a retention job had removed the oldest 20 million. With `0af4bc01`, one `first(1)` then took 41.5 s and
caused 84 elections, and writes to other objects waited up to 10.5 s. That was three nodes and their load on five cores, in one run, as are all the figures here.

Four things combined. RocksDB keeps a *tombstone* for each deleted row, and one call of its iterator passed over all of them. The host repeated its question every second,
and each repeat began another scan. A node on which any read took over 2 s called itself stuck, and gave up every group. And the question followed the leader.

## What was built

| Part | Now |
|---|---|
| Any scan | A *slice* ends after 65,536 tombstones or 32 MiB of blocks, and says where to resume |
| Loads | The page ends where the slice did, and may be empty. The host asks for the rest if it needs it |
| Exports and moves | The same. Their pages already named the next position |
| Listings | The store resumes by itself, behind the other reads, for as long as the edge keeps asking |
| Events | Unchanged. Their range never had more than 4,096 rows |
| Alarms and the outbox sweep | They resume, and never throw a slice away. A search that is cut far in the past leaves that stretch to a second search, so recent alarms do not wait |
| A repeated question | It joins the scan that is under way |
| A stalled disk | A reader is stalled if it has used under 0.5 ms of processor time in 2 s. Every block that arrives costs some |
| 512 or more neighbouring deletions | They are written as one deleted range, which a scan jumps over |

No message changed. A page of state always said for which keys it speaks, so `0af4bc01` handles an empty one by the code that it has. The flag `is_cut_short` must stay off, since
on an empty page it means that an entry was too large. An edge takes a short page of names for a shard's last, which is why listings resume in the store.

| `first(1)` on a dormant object, after | The read | Elections | Longest wait of 200 other writes a second |
|---|--:|--:|--:|
| 20 million removed in order, with `0af4bc01` | 41.5 s | 84 | 10.5 s |
| 20 million removed in order | 1.0 s | 0 | 0.15 s |
| 30 million removed in order | 1.4 s | 0 | 0.04 s |
| 6 million removed in a scattered order | 3.1 s | 0 | 0.06 s |

The last row shows what slices gain by themselves, since scattered deletions make no ranges: nobody else suffers, but the reader still pays 0.5 µs for each tombstone.
At that rate the second row would have taken 10 s, so the rest is the gain of the ranges. The tombstones themselves go when [the table is merged](freeing-the-disk.md).
We had expected milliseconds in the second row, and did not find out why it takes a second. A buffer that cannot be checked within 100 ms falls back on tombstones, which may be the cause.

In a shard of 52 million rows, 400 sessions put their alarms off 46 million times, and the leader was then restarted. With `0af4bc01`, an earlier run of that had 20 leaders give up as stuck.
Now none did, and the next alarm rang 119 ms after its time.

## Finding the position

RocksDB can give up after so many skipped keys, but its Java interface lacks the property that says where.

| Option | |
|---|---|
| Halve the range until a scan gets through | It repeats work at every step, and keys are far from evenly spread. Not built |
| Store deletions as rows of our own | It changes the format, and something else would have to remove them. Not built |
| **Call `key()` on the interrupted iterator** | It returns the field behind that property. This is not documented, so `SlicedScanTest` checks it in both directions, and a position that has not advanced is an error |

RocksDB's limit starts again at each live row, so it does not bound a scan with many short gaps. The budget therefore comes from RocksDB's counters for the thread.

## Other ways in which one object made work for its shard

These were found by reading, and their gains were not measured.

- A scan visited every stored row under a range that was deleted but still in the write buffer. It now seeks past the range.
- A scan sorted all of its series' buffered rows, and compared each with each deleted range, while it held the lock that commits need. It now only copies them there.
- Each clear looked at all of the object's buffered rows, on the loop. A buffer now counts as full once a million have been looked at.
- A move's scan had no upper bound, and went on into the next object's tombstones.
- The lookup of an opaque key read the disk on the loop. Now a mark that is not in memory is first read aside.
  Our first version read every repeated key aside, and in the simulation the retries of a turn with a hundred calls then took too long.
- A table ran one merge at a time, so new files could pile up during a long one until writes stopped. It may now run a second.

## What is left

- RocksDB does not count the rows under a deleted range if both are in the same sorted run. That happens within one memtable, and in files that it merges by itself while a backup holds a snapshot.
  Such a step can be long. It occupies one reader for each question, and is not taken for a stall.
- A replica that starts reads its list of moves in one scan, tombstones included. It leads nothing by then.
- A lease that is in no cache, and the result of a repeated key, may still be read on the loop. Each takes a bounded number of lookups.
