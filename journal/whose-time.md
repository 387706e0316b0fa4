# Whose time is a failover at peak?

## The problem

With a region frozen at one machine's `peak`, the last object was back after about 20 s, and the generator ran up to 5 s late. We did not know how much of that was the cluster's.

## The account

`bench/account` samples every survivor's threads and counters. We ran it once for each loss, at 100,000 requests/s, with the servers of 0.2.0 on 24 cores and the generator on eight.
A tenth of that machine's time was stolen, and it was overloaded before either fault: only 42% and 64% of all calls succeeded. The sampler was starved too, and some of its seconds add up to more cores than there were.
So these runs show proportions over the 20 s after the fault, and not the course of an ordinary failover.

| Threads | Part of the servers' CPU |
|---|--:|
| Edges' lanes | 35-42% |
| Hosts' loops | 11-13% |
| Links | 12% |
| The collector | 11-14% |
| The compiler | 7-9%, and two to three cores in the first seconds |
| Shards; Raft; RocksDB | 8%; 6-7%; 1-4% |

Edges cost three times what hosts do. In the region's loss they refused up to 70,000 calls a second, and claims mostly ran at 10,000 to 17,000 a second.
The generator used six to seven of its eight cores. In the first two seconds of the region's loss, 2.2 and 3.5 of those went to its compilers.

## What changed

`--dev-checkout` lets one generator drive any version. The generator's JVM no longer compiles on the bet that a path is never taken, and inlines less. Its load is the same.
**We did not measure those flags by themselves.**

## Side by side

These are three runs each of `peak-region-loss --scale 0.6`, in turn on a quiet machine, under one generator, with the fault after 20 s of load. 100,000 objects were lost.
0a165c53 has standing heirs and [weights by room](heirs-by-room.md). Its nodes did not rehearse, since `dev` started them.

| | 0af4bc01 | 0a165c53 |
|---|---|---|
| Half back, s | 6.7, 6.1, 5.9 | 6.7, 5.8, 5.8 |
| The last back, s | 9.7, 9.5, 8.8 | 10.8, 9.0, 9.1 |
| The others' p99 above the floor, ms | 1,104, 778, 663 | 1,047, 806, 715 |
| The generator's worst lateness, ms | 223, 182, 164 | 261, 279, 199 |

**There is no gain.** At this load the generator's lateness is no limit. Both versions work the backlog off at 75,000 to 85,000 answers a second, while 60,000 new calls come.

## The wrong guess

We expected a cheaper takeover to shorten this failover. But hosts and shards are only a fifth of its CPU, and on one machine all survivors share the same cores, so there is no room to send anything to.
What is left is the cost of an ordinary call, above all at the edge, and of 115,000 to 130,000 retries. We have not ruled out that the generator's 36,000 connections for lost objects also limit the rate.
