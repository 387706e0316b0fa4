# The edge's speed

## The problem

At 20,000 counter writes a second, an edge's threads took about 70 µs for each, and the links 29. The whole write is to cost 90.

The profile had no peak of our own. A third was `send`, including the waking of the client. The rest was spread thinly over
everything that a request touches, and all of it was slow for one reason: the thread had just woken, with cold caches. A
wake-up costs about 20 µs on these machines, and the thread that causes it nearly as much.

All figures are from three nodes on six cores, 30, 80 and 150 ms apart, on a machine that others were using. They are µs of CPU for
a request, by kind of thread. Runs of the same code differ by a tenth. `counters` had 5,000 objects and 20,000 writes/s; `peak` had
8,000 objects, none dormant, and 15,000 requests/s. Other parts got faster meanwhile, so **compare only within a table**.

## Where it ended

The same commit, with the changes under the next three headings switched off and on. The data was in memory, to keep other people's
disk out of the tails.

| | Edge | Host | Links | Edge's sleeps/s | Write above the floor, p50 / p99 ms |
|---|---|---|---|---|---|
| `counters`, 4 loops, off | 65, 63 | 32, 31 | 10, 10 | 17,400 | 4.0 / 8.0, 3.9 / 8.3 |
| `counters`, 4 loops, **on** | 40, 43 | 19, 21 | 11, 12 | 3,300 | 4.7 / 7.9, 4.8 / 9.3 |
| `peak`, 1 loop, off | 75 | 55 | 30 | 10,200 | 4.1 / 8.3 |
| `peak`, 1 loop, **on** | 70 | 47 | 30 | 6,000 | 4.7 / 8.7 |

So a counter write saves about 30 µs and waits 0.8 ms longer; so does a read in a busy lane. **We wanted 25 µs for edge and links
together, and missed it.** Of the edge's 42, `send` and `recv` are 16, and sleeping, polling and waking the host are 8.

## Naps

A busy loop looks at its sockets once a millisecond, and gives the host all that it found at once. Tasks and timers still wake it, so an answer never waits.

The danger is a client that waits for each answer: it wakes the loop very often too, and a nap would be most of its time. The
rate of wake-ups cannot tell the two apart, but the calls' own duration can. A period is at most an eighth of that, and there is none
unless it would gather more than one request.

| Longest period, `counters` | Edge | Host | p50 above the floor |
|---|---|---|---|
| none | 46 | 25 | 5.4 |
| **1 ms** | 36 | 16 | 5.9 |
| 2 ms | 34 | 15 | 6.4 |

Closed loops with no distance, in answers a second. These are single runs of 2 s, good only to show that nothing collapsed:

| Clients | 1 | 8 | 64 | 256 |
|---|---|---|---|---|
| writes, before | 469 | 2,852 | 16,007 | 43,761 |
| writes, after | 468 | 2,930 | 19,839 | 50,808 |
| reads, before | 3,381 | 36,057 | 67,022 | 60,897 |
| reads, after | 4,204 | 36,448 | 76,601 | 84,633 |

## How many loops

The first naps gained nothing: 67 µs with and without. Nine loops shared 12,000 requests a second, so a nap gathered about one. With
a single loop a node the cost was 48, before any nap. But `peak` at 100,000 would need about two cores in each edge.

| | Price |
|---|---|
| Fewer loops | no room for `peak`, a flood or a big room |
| Fill one loop with connections before using the next | connections are opened before their load is known, and then stay |
| **Move connections between requests** | a small controller, and a tenth of a second on one loop when load jumps |

Between two requests no lane knows of an HTTP connection, so it can move. WebSockets cannot, and stay where they were accepted. With
naps, four loops cost 51 µs when all were used and 41 when gathered. `peak` at 15,000 costs 94 on four loops and about 70 on one,
since its sockets keep all four awake. The default is now a loop for every six cores, not eight.

## Links

Frames for a distant peer first all went on a beat of 0.26 or 0.52 ms (`70a419b`). That added 0.8 to 1.1 ms to a write's p50, and
once batches were spaced it saved nothing on `counters`: the links' cost is a wake-up for each Raft message. Now only calls and
replies keep the beat. On `peak` it removes 8% of the links' wake-ups, and no CPU that we could measure. It is kept for one-core
machines, where packets are dear, but has not been measured there.

## What did not help

| `counters`, 1 loop, one run each | Edge: user | Edge: kernel | Links |
|---|---|---|---|
| **epoll**, Netty's adaptive allocator | 19.9 | 20.9 | 11.8 |
| io_uring with a buffer ring (`8fef7d4`) | 24.3 | 20.3 | 13.9 |
| epoll, the pooled allocator | 22.7 | 22.3 | 11.9 |

The kernel's time is in TCP and in waking the reader, not in entering it, so fewer system calls gain nothing.

We expected much of Caffeine, Micrometer and the maps of calls. Together they are about 2 µs. Netty's decoder and aggregator are about
4, which does not pay for a second HTTP parser.

## Responses as bytes

Headers, their checks and Netty's encoder were 7% of the edge, and writing the bytes ourselves is 3%. A refusal is made once, head and all.

That change let any client halt a node, for 45 minutes. With a bare decoder in place of its codec, Netty's WebSocket handshake reads bytes
that came ahead of it as frames. Bad ones closed the channel halfway, and it threw. The corpus passed; half a minute of fuzzing found it.
Run the fuzzer after any change to a pipeline.

## Hints

They were bounded by count, at an assumed 250 bytes each, but a name can be longer than that alone. A long name now counts as several hints.

## Tried later, at full size

Single runs on 24 cores; none was kept.

| | Result |
|---|---|
| Polling each 2 ms instead of each 1 | `counters`: 144 µs a write instead of 151, but p99 11.3 ms instead of 9.9. No clear change in `peak` |
| Batches leaving 0.5 ms after the polls' beat, to catch the last poll's writes | no change |
| A lower priority for flushes and the collector | no change in `peak` |
| With that, short time slices for the threads that serve requests | p99 about 18 ms instead of 21 in calm seconds, and about 21 with the short slices alone: too near the noise for a native call |

## Polling just ahead of the batch

`counters` at 20,000 writes/s takes twice the CPU for a write that it takes at 120,000, so we looked again for something large. **There was nothing.** Of 185 µs on
a slow machine, the edge took 55 (half in the kernel), the hosts 38, applying and writing behind 28, the log 20, and the links, Raft and the shards' loops 33. No method of
ours had 3% of the edge, and no place allocated more than 2.1% of the garbage. What there is, is 26,000 sleeps a second, each followed by cold caches.

Half of those came from the edge's polls, each of which wakes all of a node's host loops. Yet a write then waits for a batch that leaves every 4 ms. Polling each 2 ms had
cost 1.4 ms of p99, probably because it polled *on* the batches' beat, and so just too late for one. Now a poll comes three eighths of its period ahead of the beat, and the period can be 4 ms.

That is free only for writes to the node's own host, which shares its clock. A read, or a call to another machine, would lose the whole pause. So one such call in a thousand
keeps the period at 1 ms (`Patience`), and so does a load that would gather more than 40 requests. **`peak` therefore gains nothing**, and neither does an edge by itself.

Three nodes on six cores of a machine of their own, each told that it had 24 so as to have the threads of the benchmarks. The versions took turns.

| | Before | After |
|---|---|---|
| `counters`, 20,000/s: CPU, µs a write | 147, 158, 150 | **128, 134, 131** |
| &emsp;of which the edge | 43, 46, 45 | 37, 38, 37 |
| &emsp;and the hosts | 29, 30, 30 | 21, 23, 23 |
| &emsp;sleeps of both, a second | 15,100, 14,400, 15,400 | 8,800, 9,100, 9,200 |
| &emsp;above the floor, p50 | 7.7, 8.2, 7.9 | 7.9, 8.1, 8.1 |
| &emsp;p99 | 12.0, 14.9, 12.6 | 12.5, 13.1, 13.2 |
| `peak`, 12,000/s: CPU, µs a request | 319, 286 | 282, 322 |
| &emsp;warm write above the floor, p99 | 19.7, 15.3 | 13.2, 23.2 |

The two dear runs of `peak` are the two in which other tenants took most CPU. They also took a little more from each *before* than from its *after* in `counters`, where even applying, which did not
change, was 3% dearer. Two earlier rounds gave 143 and 150 µs with polls each 1 ms, 138 and 126 with 2 ms, and 129 and 145 with 4 ms.

**The target of 90 µs is still missed at this rate.** What is left is mostly the price of a short wait: a log entry costs over 1 ms on its three replicas however few writes it has, and each shard
logs one every 4 ms. With one host loop a node instead of three, the hosts took 24 µs instead of 38 before this change, but one cannot carry `peak`.
