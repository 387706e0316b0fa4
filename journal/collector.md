# The garbage collector

## The problem

A pause goes straight into the p99, on each of the two or three nodes that a write passes. So nodes began with ZGC. But the baseline
had to be measured with a heap of 8 GiB, touched in advance, which nobody gets by default.

Left alone, ZGC collects only when the heap nears its limit, so for a long time every new object lands on a new page. On our virtual
machines, touching memory took 0.6 to 0.7 s per GiB, and once 3.4 s, probably because the physical machine had to find the
pages too. The busiest threads pay that. ZGC's heap is shared memory, for which huge pages were off.

## How it was measured

The machine was shared and noisy. So in most runs **each of one cluster's three nodes had other options**, under the same load, at
the same moment, on the same five or six cores. That compares CPU and pauses well, to about 3%, but gives no p99 for each collector.
Compare only within a run: the code changed between them. Pauses are from `-Xlog:safepoint`; the longest includes set-up.

## On many cores

| Run | Collector | Cores | Pauses: a second; median; longest, ms | Resident, GiB |
|---|---|---|---|---|
| `counters`, 10,000/s, 100,000 objects a node | ZGC, as it was | 1.60 | 0.1; 0; 19 | 3.8 |
| | G1 | 1.33 | 0.1; 49; 270 | 1.8 |
| | Shenandoah, generational | 1.54 | 0.2; 0.9; 9 | 3.0 |
| `peak`, 8,000/s, 50,000 | ZGC, held to 1 GiB | 1.42 | 0.5; 0.4; 27 | 1.5 |
| | G1, 64 MiB young | 1.40 | 1.2; 17; 119 | 1.0 |
| | Parallel, 64 MiB young | 1.75 | 1.3; 19; 324 | 0.8 |
| `peak`, 20,000/s, 50,000 | **ZGC, sized as below** | 1.26 | 0.3; 0.7; 16 | 3.4 |
| | the same, huge pages for code | 1.28 | 0.4; 0.1; 8 | 4.0 |
| | G1, aiming at 10 ms | 1.26 | 1.7; 19; 130 | 1.3 |
| `peak`, 25,000/s, 167,000 | **ZGC, sized** | 1.37 | 0.5; 0.1; 7 | 5.7 |
| | Shenandoah, generational | 1.43 | 0.6; 0.2; 7 | 4.1 |

All but ZGC had huge pages and compressed pointers. G1 at its best stood still for 4% of the time, so it cannot give a p99 of 10 ms.
It is commit `ae9e77f`. Shenandoah pauses as little as ZGC and saves memory, but no CPU; we stayed with the one that our fault tests have run on.
In the last run a forced collection of the whole heap took 2 s of CPU, and made the host's loop about a tenth busier meanwhile.

## On one core

Three nodes, each on a core of its own with a 1 GiB heap and 30,000 objects; `peak` at 3,000/s; the two clusters side by side.

| | Of the core | Pauses: a second; median; longest, ms | Resident, MiB | Warm write, p99 above the floor |
|---|---|---|---|---|
| **ZGC** | 40% | 0.2; 0.1; 33 | 1,180 to 1,280 | 9.8 ms |
| Serial, 32 MiB young | 35% | 1.2; 10; 199 | 430 to 450 | 12.7 ms |

This is closer. Serial is cheaper and far smaller. But its pauses grow with the
heap, a frozen host loses its tenancy, and 4 GiB has room for ZGC. So there is one collector for all machines. With 1,000 objects, G1
on one core paused as long as Serial did. Overloaded on one core, ZGC kept up: no thread waited for memory.

## How large a heap

`counters` at 30,000/s, over 23 s that began 20 s after set-up:

| | Cores | Page faults | Resident, GiB | CPU to start |
|---|---|---|---|---|
| ZGC left alone | 1.15 | 1,000,000 | 6.5, and rising | 4.0 s |
| 8 GiB, touched in advance | 0.95 | 28,000 | 8.4 | 9.5 s |
| **Sized as it goes** | 1.01 | 34,000 | 2.2 | 4.0 s |

Touching in advance is the cheapest to run, and [an operator can ask for it](../docs/tuning.md#memory). As a default it would
make a `dev` that nobody calls take 24 GiB. A fixed smaller size is wrong for either an idle node or a busy one: a request of `peak`
allocates about 30 kB over all its nodes, and no one place more than 4% of that.

So `HeapSizer` sets ZGC's soft limit each second, to twice what is alive plus ten seconds of garbage. An idle node's limit is 256 MiB,
and none is above [three quarters of the heap](memory-and-quarantine.md#a-fast-leak).

- **The first version followed that sum all the time.** Each full collection moved it, and what was in use when a collection began
  varied by 600 MiB under a steady load, so new pages could come at any time. (In the log that we read they did not: set-up had gone higher.)
  Now it grows only when it has become tight, in one spurt, and then stays put. (The spurts proved to be [stalls of their own](stalls.md#the-heaps-growth), and it now grows gradually.)
- Touching pages in the background was not built. ZGC gives out used memory first, so a thread that reached for new pages would
  leave the others nothing else. (At the start there is none yet, so [a node now does it then](cold-jvms.md).)
- Compact object headers are on, for the four bytes that they take off each header. They made no difference to CPU that we could see.

## At 100,000 requests/s

`peak` with 500,000 objects and none dormant, the servers on 24 cores, 35 s. One run each, in this order, on one new machine:

| | CPU per request | Warm write above the floor, p50 / p99 / p99.9 | Generator late, p99 |
|---|---|---|---|
| ZGC, sized as it goes | 157 µs | 10.3 / 34 / 64 ms | 4.2 ms |
| Shenandoah, generational, huge pages, 6 GiB touched in advance | 152 µs | 11.3 / 508 / 793 ms | 16.3 ms |
| ZGC, 8 GiB touched in advance | 139 µs | 8.6 / 17 / 21 ms | 1.9 ms |

Huge pages and compressed pointers did not rescue Shenandoah. Touching in advance seemed to halve the p99, so we repeated the pair on another new
machine in the other order, with dormant objects and for 60 s: 41 ms and 176 µs touched in advance, and 25 ms and 169 µs sized as it goes.
**What we had measured was being first.** A new machine's first run also pays for the memory that the kernel has never used. The heap is not touched in advance.

## What is left

The first ten seconds after load has doubled still pay for new pages. A burst, such as a benchmark's set-up, sizes the heap for the next
several minutes. The resident set says little about what is alive.
