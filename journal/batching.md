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

## The leader sets the pace

With idle cores the timers were most of a write's wait: the edge's nap, the host's beat, and the shard's 2 ms between entries. At the other end, `peak` ran all along on the 8 ms beat
that is meant for a strained shard, although each entry held over a hundred commits.

We first switched the timers within one warm cluster, in shuffled windows of 3 s, with the servers on 24 cores. That is one run, so these figures are leads.

| `counters` at 3,000/s | CPU, µs | Above the floor, p50 | p99 of each second |
|---|--:|--:|---|
| As it was | 560 | 4.5 | 8.1 to 8.8 |
| A beat of 1 ms, no naps, no interval at the shard | 949 | 2.5 | 3.7 to 8.9 |
| A beat of 0.5 ms, and no wait for other loops | 904 | 1.9 | 3.2 to 5.3 |
| No timer at all | 892 | 1.8 | 2.9 to 6.3 |

**A wrong guess: that 1 ms would be a cheap compromise.** At this load it gathers almost nothing, and its timers cost wake-ups of their own.

On `peak`, the threads that work by the entry took about 15 µs a request with a beat of 8 or 4 ms, 17 with 2 ms and 18 with 1 ms, of 180 in all. So the slow beat bought nothing there.

**Spare CPU alone is the wrong signal.** 20,000 writes/s leave most of 24 cores idle, and a beat of 1 ms had made them half as dear again in an earlier trial. So the load counts too, as it does for a network
card's interrupts. Only the leader sees all of a shard's load, so it decides (`EntryPace`), and tells its hosts in each result. An older host ignores that field. The limit of 2,000 writes/s was chosen to lie between the
load for which we have a target of waiting and that for which we have one of CPU. We did not search for the best one.

`CpuLoad` reads how busy the cores are that the process may use, with any process's work. The JDK's own figure ignores `taskset`.

Three runs of each commit in turn, on an otherwise idle machine. The newer one also has [huge pages](huge-pages.md) and [the small changes](the-tail-at-peak.md#what-we-kept).
The warm-ups were short, so the compiler is in the CPU.

| | `49ca1f9e` | `c9853362` |
|---|---|---|
| `counters` at 3,000/s: p50 above the floor, ms | 5.2, 5.2, 4.9 | 2.3, 2.0, 2.1 |
| &emsp;p99 | 9.8, 9.4, 9.2 | 6.4, 5.5, 5.7 |
| &emsp;CPU, µs | 774, 747, 702 | 1,085, 986, 1,008 |
| `counters` at 20,000/s: p99 | 22.8, 17.7, 16.4 | 16.2, 17.4, 17.1 |
| &emsp;CPU, µs | 192, 163, 161 | 169, 154, 148 |
| No distance, four cores, writes/s as a share of etcd's: one client | 0.61, 0.63, 0.56 | 0.85, 0.89, 0.71 |
| &emsp;16 clients | 0.68, 0.73, 0.72 | 0.80, 0.62, 0.72 |
| &emsp;1,024 clients | 0.64, 1.20, 1.07 | 1.11, 0.88, 1.09 |

So a light load waits 3 to 4 ms less, **for 40% more CPU on cores that were idle.** The target of 5 ms is narrowly missed.

The p99 of 17 ms at 20,000/s is poor for idle cores. We suppose that what an edge gathers in a nap of 4 ms often misses the next beat, and did not trace it.

### What gained nothing without distance

| Tried | Result |
|---|---|
| Timers that shrink with a commit's time (`789c4ec6`) | 41,000, 5,680 and 820 writes/s at 1,024, 16 and one client, beside 42,000, 5,570 and 910, in windows of one run |
| No timers, 16 clients | 5,180 |
| One of two equally near followers waits up to 8 ms while cores are busy (`e44acb46`) | It is in the newer commit above, and 16 clients gained nothing |
| Entries twice as far apart on full cores (`31ce09a5`) | The same, for 1,024 clients |

Sixteen clients fill the four cores, and the log, the links and Raft take 57% of that. Three shards make three streams of entries where etcd has one.
