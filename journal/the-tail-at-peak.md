# The tail at `peak`, and the cost of an entry

## The problem

At 100,000 requests/s on 24 cores, a warm write waited 12 to 14 ms above its floor at the median, and 27 to 31 at p99. It is to wait 12 at p99, and to cost 30% less.
**The work described here does not reach either.** This file says where the time goes, what we changed, and what limits the rest.

## Where the wait goes

We timed the stages inside region a's node, with code that was not kept, and switched settings in shuffled windows of 3 s. There were two runs, on two machines. The hypervisor withheld 3% of the first one's time and 10% of
the second's, and both were near their capacity. Single windows differed severalfold, so all of this is a lead and no proof.

| ms beyond the round trip, p50 / p99, first run | Beat of 8 ms | 2 ms | 2 ms, and huge pages |
|---|---|---|---|
| A sync | 0.8 / 5.8 | 0.8 / 5.8 | 0.8 / 5.0 |
| An append's way out and back | 1.3 / 13 | 1.1 / 7.7 | 0.9 / 5.5 |
| From proposing to applying | 5.5 / 36 | 4.4 / 16 | 3.2 / 11 |
| From sending a batch to its result | 8.8 / over 50 | 6.9 / 47 | 4.3 / 13 |
| From the edge's reading a call to its answer | 23 / over 50 | 13 / over 50 | 7.2 / 21 |
| The client's wait, in the median second | 22 / 84 | 26 / 159 | 9.4 / 25 |

- **Hosts had backed off to the 8 ms beat, and stayed there.** That is meant to spare a strained shard, but full entries cost little more at 2 ms. [The leader now sets the pace](batching.md#the-leader-sets-the-pace).
- **The rest is mostly queueing for cores.** An edge's lanes ran for 62% of the time, and were ready without a core for another 26%. The shard's loop waited twice as long as it ran. A write meets a dozen such threads.
- **The generator is part of it.** In the median second, its latest request left 10 to 26 ms late.
- The one disk, which the nine busy replicas share with their flushes, had a p99 of 5 ms.

So the tail is set by how full the machine is. Of 180 µs a request, the edges took 74, the hosts 39, RocksDB's threads about 23, applying 14, the links 11, and all that goes by the entry 15.

## What we kept

| Change | What it gained by itself |
|---|---|
| [A beat of 2 ms under a heavy load](batching.md#the-leader-sets-the-pace) | 3 ms of the mean wait, by arithmetic. Above, the node's own stages are quicker with it, but the client's wait is not |
| [Huge pages](huge-pages.md) | About 5% of a counter write's CPU, within the noise |
| The collector, the compiler and flushes give way to threads that wake (`BackgroundThreads`) | In a C program with ten waking threads and two computing ones on four cores, a p99 of 4.5 ms instead of 5.3, in one run, and nothing at a lighter load. On `peak`, the batch class alone had 16 / 90 ms beside 26 / 159 |
| A batch's result wakes only its own loop (`ResultRouter`) | Not measured. It is one delivery instead of one for each loop |
| The log and RocksDB's batches reuse a buffer, and checksums copy nothing | Those places made 6% of the garbage. The CPU was not measured |
| Stopwatches note [stalls from 10 ms](../docs/stalls.md#brief-stalls), and the recorder reads its own counters a tenth as often | Not measured |

## What we tried and left

| Tried | Result |
|---|---|
| Raft on the links' thread, and proposing on the host's (`1d677e01`) | 163 µs a request with it and without. 830 writes/s beside 820 for one client, and 5,590 beside 5,680 for sixteen. A stalled disk could also hold up the links |
| Followers apply each 250 ms instead of 40 | Applying took 12 µs either way, and a new leader would have more to do |
| Shorter naps at the edges | No better in one run, and the worst setting of the other |
| Short slices for the links, Raft and the log | Their wait for a core fell by up to two fifths, but sixteen clients got a tenth fewer writes |
| `SCHED_IDLE` for background threads | The best tail in both runs, but the C program's got half as much done. On full cores a node would stop collecting and flushing |

**We did not make the log overwrite its files.** It would save about a quarter of a sync, which is 1 to 2 µs of a request at `peak`. But `torture` cuts power by a file's synced length, and so would no longer see a missing sync.
On a file system with a journal it may gain more, and that test would have to be replaced first.

Nor did we spare local messages the estimate of their size. It is about 1% of the CPU, and it is what bounds a mailbox's memory.

## Beside the roofline

`counters` at 8,000/s on three cores of a busy machine, both with a beat of 4 ms, one run each of [`bench/stages`](../bench/README.md#where-the-cpu-goes-and-the-roofline).

| µs a write | Minimal server | `3d2cf9d2` |
|---|--:|--:|
| `send` and `recv` | 26 | 27 |
| Log append and sync | 22 | 28 |
| Sleeping and waking | 21 | 37 |
| HTTP and JSON | 8 | 19 |
| Routing and mailboxes | | 11 |
| The host, the turn, encoding and proposing | 4 | 39 |
| Raft and links | 1 | 31 |
| Applying, and the memtable | 3 | 22 |
| Compiler and collector | 2 | 20 |
| The rest | 8 | 25 |
| **All** | **95** | **259** |

The work in the kernel is near its bound. The gap is our own code and JRaft's, spread over many stages, none of which has a peak.
