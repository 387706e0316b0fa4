# CPU for a request at moderate load

## The problem

A durable counter write at 20,000 a second cost 140 to 151 µs of CPU over all servers, and is to cost 90. **The target is still missed.** This file says where the
time goes, what we changed, and what limits the rest. [The idle cost](idle-cost.md) has a file of its own.

## How it was measured

The machine was a virtual one with eight cores of an AMD EPYC. `dev --rtt 30,80,150` ran on six of them and the generator on the other two. Each node was given `--cores=8`, so that it had the
threads that it has in the benchmarks. A run had 20 to 30 s of warming up and 12 s of measuring. CPU by thread was read from `/proc`, and profiles were taken with async-profiler, the kernel included.

This machine is slower than that of the benchmarks: the old version takes 175 to 208 µs on it. Its host had other tenants, and runs of the same code differ by a tenth or more. **So we compare only runs that were made
in turn**, and judge a small change by the threads that it touches, beside those that it does not. The waits are poor for the same reason, in both versions.

## Where the time goes

The profile has no peak, as [earlier ones](edge-speed.md) had none. A third is in the kernel, and nearly all the rest is in code that the optimising compiler has finished with. Two measurements explain why that code is so slow.

- **A read that misses the caches takes 520 ns here**, and 260 to 300 ns with huge pages. (A C program followed random pointers through 512 MiB.) A lookup in a hash table of 50,000 names therefore costs 2 µs. We estimate
  that a write waits for memory a few hundred times on its way through three nodes.
- **The threads wake 27,000 times a second**, which is 38 times for each log entry, and each time their code and data have left the caches.

So there are two things to do: wake fewer threads, and let the waits for memory overlap.

## What we kept

Figures are µs for a counter write.

| Change | Threads | Before | After |
|---|---|---|---|
| A host's loops share one thread | hosts | 37.8, 36.6 | 28.1, 27.4 |
| | all | 207, 201 | 183, 185 |
| Their watchdogs share one thread | watchdogs | 1.8 | 0.7 |
| Applying fetches a batch's leases side by side, and makes less garbage | applying, on three replicas | 22.5 | 16.9, 15.2 |
| A thread reuses one buffer for its small reads and writes | edges | 48.3 | 46.4, 43.8 |
| A host fetches what a bunch of calls needs side by side | hosts, by profile | 4.0 in lookups | 2.2 in the prefetcher |
| A shard proposes as soon as all batches are in | shards' loops, wake-ups a second | 1,790 | 1,160, 1,090 |

The last three are near the noise in the total.

**One thread for a host's loops.** A host has [several loops](host-speed.md#more-cores) so that it can use several cores, and at moderate load each woke three times a batch for nine calls. Now a loop is separate from its thread (`LoopThread`).
While the loops together are less than about half busy they all run on the first one's thread, and they part again within 50 ms when the load rises. The rule is the one that already gathers an edge's connections (`LoadSpreader`). Tenancies, shares and the protocol do not change.
The price is a rule for the code: a task must never wait for another loop, because that may be on the same thread. Deploying a new jar did just that, and now pauses the loops without blocking them.

**Prefetching.** Java has no instruction for it, but the processor overlaps reads that it meets within a few hundred instructions. So `RowCache.prefetch` and `Prefetcher` take one small step for all of some thirty keys before they take the next.
Applying also edits a counter's state in its encoded form (`SmallState`), and reads a key's digits from a table. It had made 13.6 of the 27 kB of garbage that a write causes.

## What failed

| Tried | Result |
|---|---|
| G1 with a young generation of 64 MiB and huge pages | 176 µs beside 198 and 187. Its [pauses](collector.md) rule it out |
| Generational Shenandoah with huge pages | 182, with a p99 of 65 ms |
| Serial with a young generation of 16 MiB, which fits the cache | 194, of which 23 in pauses. Garbage in cold memory is not the main cost |
| ZGC held to 256 MiB | 270: it collects all the time |
| Warming up for 100 s, or compiling ten times sooner | 178 and 180. Only the compiler's own time falls, so an AOT cache could save no more than that, about 7 µs |
| ZGC with huge pages, after `shmem_enabled` was set to `advise` | 184 beside 198 and 187. It needs a setting of the kernel, so it is [advice](../docs/tuning.md#memory) and not a default |
| Huge pages without that setting, by `MADV_COLLAPSE` on a running cluster | The code cache: nothing. The heap: 168 instead of 185 in the same run. But collapsing 4.9 GiB took 20 s, or 8 ms a page, and the heap keeps growing. We did not build it |
| An edge's event loops share a thread, WebSockets and all (`25f1bd8`) | On `peak` the edges took 115 and 121 µs with it, and 120 and 122 without. See below |
| A queue of answers, whose connections are prefetched (`cd8a667`) | The edges took 47.3 and 42.6 with it, and 43.8 and 45.5 without |

**A wrong guess: that what worked for hosts would work for edges.** A WebSocket cannot leave its lane, so under `peak` all of an edge's threads keep waking. We let one thread run several Netty loops, by watching their epoll descriptors like sockets.
That removed a third of the edges' wake-ups and hardly any of their CPU, which goes mostly by the socket and not by the wake-up. It also needed a private field of Netty's, and its stress test hung, for a reason that we did not look for. We removed it.

**We did not write an HTTP parser.** Netty's decoder takes 3.9 µs and its aggregator less than 1, and a parser of our own would have to do part of that work too. Nor did we try io_uring [again](edge-speed.md#what-did-not-help):
of the edges' 24 µs in the kernel, nearly all is TCP itself and waking the client.

## Two defects of our own

**The scratch buffer corrupted WebSocket frames.** It gave out 8 KiB whatever was asked for. Netty's decoder asks for a buffer the size of a frame's payload and fills it to its capacity, so it swallowed the next frames too.
`peak` reported wrong answers at once. It got past the tests that we had run, because the fuzzers give the channel an allocator of their own, and we had measured only `counters`, which has no sockets. The buffer now has exactly the capacity that was asked for, and a test uses Netty's own copying.

**Aligned renewals made more renewals.** That one is told with [the idle cost](idle-cost.md), and `ScaleTest` caught it.

The new timing also changed the simulation's histories, after which no seed of 200 found the planted bug `CALL_SKIPS_GATE`. It had always been rare: two earlier versions first found it at seeds 49 and 147. The storm now begins by cutting a host off between a write and a call, and its first seed finds the bug.

## Where it ended

The versions took turns, while almost no time was stolen from the machine. Its speed still varied, so the table gives the generator's CPU too, which does the same work in every run.
The new version also has what was added meanwhile: metrics by method, the stall recorder (about 2 µs, without the wake-ups that its probes cause) and the new admission. No run had a failure or a wrong answer.

| | `0476bc1` | `a9491d9` |
|---|---|---|
| `counters`, 20,000/s: CPU, µs a write | 120, 158, 156 | 140, 148, 139 |
| &emsp;the generator's cores | 0.76, 0.90, 0.89 | 0.91, 0.94, 0.92 |
| &emsp;the one divided by the other | 157, 175, 176 | 154, 157, 151 |
| &emsp;wake-ups a second | 26,200, 26,200, 26,000 | 18,600, 18,500, 18,400 |
| &emsp;above the floor, p50, ms | 6.3, 7.8, 7.5 | 7.1, 7.4, 7.1 |
| &emsp;p99 | 17.7, 13.6, 17.8 | 12.9, 14.7, 13.3 |
| `peak` at 12,000/s, with 50,000 objects and none dormant: CPU, µs a request | 393, 265, 360 | 370, 363, 314 |
| &emsp;the generator's cores | 0.91, 0.71, 0.87 | 0.94, 0.96, 0.80 |
| &emsp;the one divided by the other | 432, 373, 414 | 394, 378, 393 |
| &emsp;warm write above the floor, p99, ms | 29.0, 10.9, 31.6 | 21.3, 30.9, 12.3 |

(`peak` was run one merge earlier, with the same changes of this file.) **So a counter write is about a tenth cheaper, and a request of `peak` perhaps 4%,** with waits that are no worse. The old version had the single cheapest run of each, when the machine was at its fastest.
Three earlier pairs of `counters`, with 2 to 10 s stolen in each, gave 183, 186 and 187 µs for the old version and 169, 180 and 176 for the new. None of this was measured at the full `peak`, where a host's loops do not share a thread.

## What limits it

Of the 142 µs of the first new run:

| | µs | |
|---|--:|---|
| Edges | 42 | over half in the kernel, for one `recv` and one `send` |
| Log, links, Raft and the shards' loops | 45 | by the entry: 1.2 ms for each, with about 1.6 syncs |
| Hosts | 23 | |
| Applying, three times, and writing behind | 20 | |
| Compiler, collector, stall recorder and the rest | 12 | |

No step that we know of is worth more than about 5 µs. The largest are a log that overwrites its files instead of appending to them, which would spare each sync two of its waits for the disk, and huge pages.

The obvious large step is fewer entries. With a batch every 8 ms instead of every 4, two runs took 108 and 126 µs, but the machine was fast in both (the generator took 0.74 and 0.81 cores). The threads that work by the entry took 31 and 35 µs, where the old version's took 38 at that speed.
The median wait rose to 10.2 and 11.0 ms, and the p99 to 28 and 19. That is a poor trade, and it would not reach 90 µs either.

## Do the emulated round trips distort the costs?

We had no real delay on one machine to compare with, so this is from the code and the profile. A delayed frame wakes the links thread by a timer, where otherwise its sender would wake it. That is one wake-up either way, and the links made 3.8 for each entry, which is
about the least that two sends and two receives can take. The frame is also encoded later, when it has left the cache, but all of encoding is 1.1 µs. So the delay itself adds a microsecond or two at most.

Loopback distorts more. The sender does the receiver's half of TCP, so about 8 µs of an edge's `send` is work that would be done on the client's machine. On the other hand it has no network card to drive, and [between virtual machines](packets.md) a packet costs much more.

## What security costs

`peak` at 12,000 a second, with `dev --secure` and without, in turn. The generator itself does more with TLS, so here the yardstick is the threads of the log and of Raft, which security does not touch.

| µs a request | Plain | Secure |
|---|---|---|
| All servers | 370, 363, 314 | 405, 286, 352 |
| &emsp;edges | 125, 117, 106 | 154, 112, 133 |
| &emsp;links | 36, 36, 32 | 39, 35, 40 |
| &emsp;log and Raft | 51, 51, 43 | 48, 35, 45 |
| All, divided by the log and Raft | 7.3, 7.2, 7.4 | 8.5, 8.2, 7.8 |
| Warm write above the floor, p99, ms | 21, 31, 12 | 90, 16, 20 |

**Security costs about 12% of the servers' CPU, between 7 and 17% in these runs.** The edges take about 30% more, and the links about 25% more. All clients shared one token and kept their connections, so this includes neither handshakes nor the checking of many tokens.
The p99 of 90 ms came when the machine was at its slowest, and the servers took 4.9 of their six cores.
