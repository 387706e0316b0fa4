# When a batch leaves

## The problem

A log entry cost 1 to 3 ms of CPU across its replicas, however little was in it. Hosts sent a batch each millisecond, six shards
each logged an entry every two, and so 12,000 writes/s made 3,000 entries of four writes. That was most of a write's cost.

## By timer, or by what is in flight

`counters` at 12,000 writes/s, on five cores of a busy machine, one run each. The floors are 30 and 80 ms.

| A batch leaves | Shards a store | CPU, µs a write | Above the floor, p50 / p99 / p99.9 |
|---|---|---|---|
| each 1 ms (as before) | 2 | 353 | 5.2 / 19 / 75 |
| each 1 ms | 1 | 287 | 4.0 / 25 / 42 |
| each 4 ms | 1 | 247 | 4.6 / 11.5 / 17 |
| when fewer than 8 are in flight (`96ac4e5`) | 1 | **210** | 16.5 / **83** / 91 |
| **each eighth of the last commit's time, from 1 to 4 ms** | **1** | 239 | 4.5 / 11.6 / 18 |
| the same | 2 | 314 | 5.4 / 28 / 62 |

A limit on what is in flight needs no clock and sends the fewest entries. But nothing spreads them out: the eight leave together,
are answered together, and a write that just misses them waits a whole round trip. It suits a disk, and not a distance.

A fixed 4 ms would hold one client of a cluster without distance to 250 writes/s. So the timer follows the round trip. A lone write
still leaves at once. (Since hosts have [several loops](host-speed.md#more-cores), the interval is rounded to 1, 2 or 4 ms, and kept on the clock's beat.)

Waiting longer made the tail *shorter*, which we had not expected: five cores were nearly full, and there is less to do.

**One shard for each store**, since each shard is a stream of entries of its own. One applies 20,000 writes/s of `peak` with a quarter
of a core.
