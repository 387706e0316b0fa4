# More state than memory

## The problem

`peak-large` had waits of 7 to 14 s, and a third of its requests found their object evicted.

All figures here are from two virtual machines with 8 cores, three nodes on six of them and the generator on two. **They are poor
instruments for a tail.** Plain `peak` at 25,000 requests/s, with everything in memory, has a p99 of 115 to 190 ms above the floor there, and the same
code moves by a factor of two from run to run. Counts, bytes and shares of CPU can be trusted. Each figure is one run.

## What was wrong

- **A full host gave up leases.** State comes back from the shard's leader, which is next door. A lease takes a round trip to another region,
  so each reload missed the target by itself, and put a release and a claim into the log.
- **Each claim of a board scanned its shapes**, on the thread that applies the log, even when the call was a write that reads nothing.
- **Loads ran under the shard's lock**, where one that waits for the disk stops every write of the shard.
- **Few loads could be out at once**, because each counted as a page of 1 MiB: two, for a host thread with 16 MiB.

## What we did

- A full host drops state, and keeps leases until they take three quarters of its budget. Of eight idle objects it empties the one with the most
  bytes times idle time. A load costs much the same for any size, so a board should go before thirty counters do.
- A claim brings only what lies in the lease, and never scans (it last did in `4da556b`). The price is one more trip to the leader for a board's first read.
- Loads and reads of events run on eight reader threads. They hold a lock only to look into the write buffers.
- While a claim goes through the log, the leader has its lease fetched from disk. The cache of leases is four times as large.
- A series starts with a hash of the object's name, and each file's filter knows those, so a scan passes over files that lack the object.
- A load first asks for 32 KiB, so 32 times as many can be out.

`peak-large` at a quarter (25,000 requests/s, 250,000 objects, half of them filled, 64 MiB for each host's objects, 128 MiB of cache), for 60 s.
The page cache held everything. The two ran on different machines.

| | Before | After |
|---|---|---|
| Leases given up for want of memory | 681,256 | 0 |
| Claims by one host, set-up included | 366,765 | 85,653 |
| Loads by one host | 67,823 | 303,273 |
| µs a request under the shards' locks | 53 | 27 |
| µs a request on reader threads | | 21 |
| Warm write above the floor, p50 / p99 / p99.9 | 56 / 262 / 430 | 10 / 213 / 296 |
| &emsp;p99 in a usual second | about 190 | about 30 |

The p99 afterwards comes from ten seconds in which compactions took the last free core.

**The simulation caught our first version** (seed 524): an object's queue grew until a call was refused. Its map had pushed its log's extent out of the
lease, so that even a write needed a load, and a page that was cut short was thrown away and asked for again. Now a map's entries are
always rows, cells and extents stay in the lease, and a page that has anything in it is used.

## Where the disk goes

Plain `peak` at a quarter for 240 s, which is 15,000 writes/s. Bytes are for one replica.

| | Before | After |
|---|---|---|
| Written for each write: log and flushes | 820 | 730 |
| &emsp;with compactions | 1,160 | 1,000 |
| A store's tables at the end | 1,684 MiB | 1,240 MiB |
| A store's logs at the end | 496 MiB | 502 MiB |
| All three stores, just before they compacted and at the most | 5.2 and 8.8 GiB | 4.0 and 6.0 GiB |

Before, the tables grew by about 260 bytes a write. So most of what is *written* is log, which does not stay: a shard keeps 128 to 256 MiB of it.
Most of what *stays* was text, twice: a post is an event and a message, and a shape is an event and an entry. Now an object's events lie right beside its
state, where compression finds the repeat if both fall into one block. A key result's row has 10 bytes of its UUID instead of 37.

| Three stores after the set-up of 150,000 objects, logs included | MiB |
|---|---|
| Events apart, blocks of 4 KiB | 3,248 |
| Events beside state, 4 KiB | 3,094 |
| **Events beside state, 16 KiB** | 2,570 |

Larger blocks cost the readers about 5% more. Some of the gain is the generator's doing, since it cuts all texts from 64 KiB of filler; we put that at a tenth of
the text. A busy object gains nothing, because its events fill whole blocks.

A checkpoint is hard links, but it holds on to the files that a compaction has replaced until the next one is made. So a store's shards can all be there
twice for a while, although they compact in turn.

## Tried, and not kept

Both are one option of RocksDB. At 15,000 requests/s for 90 s, on one machine; the first row had the smaller blocks, and free memory for half of its run.

| | Warm write above the floor, p50 / p99 / p99.9 | Read from disk |
|---|---|---|
| Flushes and compactions limited to 16 MiB/s a node | 7.8 / 45 / 92 | 0.7 GB |
| As it is | 12.5 / 72 / 117 | 0.3 GB |
| Direct I/O for flushes and compactions | 13.3 / 66 / 116 | 1.7 GB |

Two thirds of a flush's CPU was the kernel finding fresh pages, hence direct I/O. It saved nothing that we could see, and every new file had to be read back.

The limit looks better, but that whole run was 12% cheaper in CPU, so it may be the machine. And a limit that is safe at the full rate, some four times what
comes in, is about all that one thread can do anyway. It would have improved only our small runs.

## Ten minutes

`peak-large` with 150,000 active objects, half of them filled, and 2% of calls to dormant ones. Each node had a heap of 2 GiB, 40 MB for objects and
128 MiB of cache. Another process took the machine's memory, and left a page cache of under 2 GiB. No request failed, no answer was wrong,
and nothing failed over. The two runs were on different machines.

| Above the floor, p50 / p99 / p99.9 | Warm write | Cold write | Delivery | Cores, of 6 | All tables at the end | Read from disk |
|---|---|---|---|---|---|---|
| 10,000 requests/s | 7.6 / 24.3 / 51 | 47 / 128 / 145 | 7.9 / 24 / 48 | 4.2 | about 3 GiB | 7 GB |
| 15,000 requests/s | 11.4 / **79** / 174 | 63 / 166 / 249 | 11.7 / **81** / 198 | 4.5 | about 4 GiB | 12 GB |
| For comparison: 90 s of plain `peak` at 15,000, all in memory | 7.8 / 19.5 / 37 | 73 / 134 / 142 | 8.2 / 20 / 30 | 3.9 | | |

**At 10,000 the targets hold, barely, and at 15,000 the 25 ms and the 60 ms are missed.** Nothing builds up in either: the last minutes are no worse than the first.
The worst seconds at 15,000, with 200 to 360 ms, came with large compactions. [benchmarks-until-0.2.0.md](benchmarks-until-0.2.0.md#more-state-than-memory-a-slow-disk-and-a-flat-tail) has the full rate on 24 cores.

## The cache of leases was too large for some stores

A review found that it was bounded in rows, for each shard. A tenth of the heap was true only of three shards and short names. So we gave three
nodes 256 MiB and twelve shards, and wrote for two minutes to new counters with names of 245 bytes.

| The bound | Counters written | Alive on the fullest heap |
|---|--:|--:|
| A quarter as many rows, as at first | 628,000 | 138 MiB |
| Rows for each shard | 322,000 and 328,000, and ever slower | 192 and 194 MiB |
| **A tenth of the heap in bytes, shared out among the store's shards** | 609,000 | 124 MiB |

Our first way to keep within it took the oldest row of each set of neighbours in turn. Sets ran nearly empty, and then lost rows that were in use.
Now it takes the oldest of the next eight rows, wherever they lie. In all four runs, hosts at times found the heap nearly full and reloaded their code, though nothing leaked.

## Left

- A load that scans costs 100 µs or more, as before; it has only moved. Two thirds of that is opening and placing a cursor in each of a dozen files.
- Key lookups, the directory's lookups, and a follower's read of a dormant object's lease still wait for the disk under their group's lock.
- An object that is called less than once a minute is released once before its host learns to keep it. We suppose that this is why, in some
  short runs, a second's p99 sat at 38 ms, one round trip, from the second minute on.
- Key results and events in a column family of their own, compacted seldom, should save a third of compaction. [Since built](expiring-rows.md): that was right for key results, and wrong for events.
