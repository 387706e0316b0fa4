# Where a write's wait goes, on real machines

## The problem

On one machine a warm write is about 7 ms above its floor at the median. On virtual machines in five regions it was 19, and 51 at p99, where 25 is required. We had blamed the network, on the evidence
of an echo that ran by itself, on other machines. So we ran the echo *during* the load, and timed each stage inside the nodes with code that was not kept.

Each region had three machines of four cores: a node that is host and store, five edges, and a generator. They carried 32,000 requests a second, and the servers were half busy.

## The stages

Region a, whose nearest neighbour is 30 ms away. Each row holds the one above it.

| ms beyond that round trip | p50 | p99 |
|---|--:|--:|
| The leader sends an entry, until the follower's answer | 1.7 | 6.4 |
| &emsp;of which the follower's sync | 0.6 | 1.9 |
| The host sends a batch, until it is applied | 2.8 | 8.9 |
| A write reaches the host, until its reply | 5.8 | |
| It reaches the edge, until its response | 11 | |
| The client's whole wait, in the five regions | 11 to 21 | 22 to 48 |
| *A bare round trip within a region, beside the same load* | 0.5 to 0.8 | 5 to 17 |

The two blanks are there because those timers also counted cold writes, which are more than one in a hundred.

**A wrong guess: that the median was the network's.** A bare round trip takes under a millisecond. Most of the median is ours: 2 ms waiting for a batch, about 2 in naps, and a dozen hand-overs between threads, each of which
waits for a core. The threads that carry a write stood in the run queue for 40 to 100% of the time that they ran, on machines that were 40% idle.

**The tail is mostly the machines'.** The regions with a p99 of 41 and 48 were those whose generator was late, by 2 and 10 ms at p99. A hypervisor withheld 2.5 cores from the five generators, and a region without such trouble had 22.

## What we tried

Settings were switched within one run, for 12 or 15 s each. The figures are those of the median second.

| Warm write above the floor, ms | p50 | p99 | Servers' cores |
|---|--:|--:|--:|
| As it is, first and last | 13.3, 14.4 | 36, 37 | 19.5, 19.2 |
| No naps at the edges | 12.4 | 38 | 19.0 |
| No naps on the links | 12.1 | 35 | 19.1 |
| Neither | 15.8 | 42 | 18.5 |
| Neither, and a batch every 2 ms | 14.4 | 39 | 20.1 |
| A follower's syncs always overlap | 14.6 | 39 | 19.5 |
| Another run: as it is | 13.5, 17.9 | 44, 44 | 19.4, 19.7 |
| &emsp;our processes give way to the network's threads | 17.3, 16.2 | 41, 49 | 21.4, 19.2 |

Each nap costs about a millisecond, as designed. But no setting moved the p99 by more than the machines did from one minute to the next, so we changed nothing.
A later cluster, with about the same load for each core and 0.5% of its time stolen instead of 4%, had [a p99 of 18](benchmarks-until-0.2.0.md#three-sizes). The full one had 34 with only 1% stolen, so noise is not all of it: its calls share fewer packets.
