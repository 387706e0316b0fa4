# Keeping key results out of compaction

## The problem

Every write leaves the result of its idempotency key in the shard's table, for an hour. The row is about 60 bytes, is never changed, and is hardly ever read. But it lay among the
objects' state, so each compaction wrote it again, and once it had expired it kept its space until a compaction of the whole table. A prototype had suggested that a write's
390 bytes could fall to 268 with key results apart, and to 172 with events apart as well.

## How it was measured

`WriteCosts`, among the tests of `store.shard`, applies writes like those of `peak` to one real table: 20,000 a second of simulated time, to 170,000 objects, with a checkpoint after each 128 MiB of log.
It waits for compactions after each checkpoint, since otherwise they fall behind and look cheaper than they are. The runs lasted 600 simulated seconds, with **a key window of 180 s**. Bytes are all that the process wrote,
and CPU is that of RocksDB's own threads. The options ran side by side on a machine with eight cores, once each. They are in commit `4dbbcb8`.

| For each write, on one replica | Bytes written | CPU, µs | Table at the end, MiB |
|---|--:|--:|--:|
| Everything in one column family, as in `0476bc1` | 562 | 5.6 | 2,559 |
| **Key results in families that are dropped whole** | 454 | 4.1 | 2,252 |
| &emsp;and events in a family of their own | 647 | 4.6 | 2,707 |
| &emsp;the same, merged only at 30 files | 620 | 4.4 | 2,654 |
| &emsp;and the rest merged at 20 files instead of 12 | 481 | 4.2 | 2,274 |
| &emsp;and at least four files in a merge, of more unequal sizes | 531 | 4.8 | 2,292 |
| &emsp;and values of 512 bytes or more in blob files | 487 | 5.3 | not counted |

A figure jumps by up to 150 bytes at each merge of the whole table, so differences of a tenth say little. Over the last two minutes of the runs the first row stayed between 551 and 580, and the second between 454 and 466.
About 200 bytes of every row are flushes, which no layout avoids. So the change takes about 30% off what compaction writes.

**Events apart was a wrong guess.** An event mostly repeats text that the same turn stored as state. Side by side, compression stores that text once, and apart it is stored and compacted twice. Nor can
events be dropped by age, because an object's last thousand are promised for good. We could not reproduce the prototype's 172 bytes, which is less than the flushes alone take here.

## How to drop files whole

| Option | Why not |
|---|---|
| RocksDB's FIFO compaction, by age | It reads the wall clock. A clock that jumps would forget keys inside the window. |
| The same, by size | A burst of writes would do the same. |
| One family with levels, whose files move down unchanged and are then deleted by range | Files move unchanged only if their keys do not overlap, and one client with a wrong clock makes them all overlap. |
| A family for each period of key time | Clients with wrong clocks would add a tiny file to every family at every flush. |
| **A family for each period of arrival** | This is what we built. The others were rejected by reasoning, and not measured. |

New results go into the newest of about eight column families, in which compaction is switched off. A checkpoint begins another once the newest holds an eighth of their bytes.

Our first design gave the table a second key space, with a bound below which rows were invisible, and dropped a family when the bound had passed its last key. That needed the bound never to go back, a rule for
a key that is in both spaces, and changes to everything that copies a shard. What we built needs none of those. `putExpiring` means exactly what `put` does. The log's range deletion is passed on to
each family that it overlaps, and **a family is dropped only when RocksDB itself finds it empty**. So expiry is still a consequence of the log alone, replicas may drop at different moments, and a table of `0476bc1` is
simply one with no such families yet. The older version cannot open a table that has them.

Three things have to hold, and `ExpiringRowsTest` failed when we broke each:

- The table has no write-ahead log, so all families must be flushed together. Otherwise a crash leaves a commit's state without its key's result.
- A family must have been empty *before* the flush that precedes its drop. Otherwise a crash goes back to a commit at which its rows still counted.
- An ordinary `put` must delete the key from the families, where an older value would hide it.

A backup's snapshot reads all families in one order, and nothing is dropped while one is open.

## Clients with wrong clocks

A lookup has to ask each file whose range covers the key's time, and an hour of a busy shard is some 400 files. A few keys that are far ahead would stretch every file's range, and keep every family
alive for longer. So a result goes into the families only if its key is within a minute of its host's clock. The others stay where they were. With 1% of the keys wrong by up to 90 s either way, for 360 s:

| A lookup of a key that is not there, µs | Recent | 45 to 90 s old |
|---|--:|--:|
| One family | 8 | 8 |
| **Results within a minute of the clock in the families** | 19 | 30 |
| All results in the families | 25 | 38 |

**Lookups have become dearer**, by 5 to 7 µs with right clocks and by 11 to 22 here. They are made for retries, and for keys that arrive out of order. With a window this short the limit of a minute
excludes only a third of the wrong keys. We expect its worth to grow with the window, but have not measured an hour's.
