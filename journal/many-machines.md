# A quarter of the cluster

Before the large runs we carried a quarter of `peak-cluster` on real machines in five regions. [BENCHMARKS.md](../BENCHMARKS.md#many-machines) has the figures.
It showed that failover is not ready, so the large runs have not been made.

## The first run measured the generators

Five generators of eight cores sent 20,000 requests a second each, and 5% failed. A request is five packets at its generator, and one machine's network gave out near 100,000 packets a
second. Fifteen machines of four cores carry the same load, and are 1 ms late at p99.

## Most of the wait is the network's

On one-core edges a warm write's p99 was 104 ms above the floor. But a bare echo at the same packet rate had a p99 of 45 ms within a region, and a write makes two such trips. The node used 18% of
its core, the whole machine 64%, and 15% more was stolen. With four edges on each machine of four cores the p99 was 51 ms. That run also had [later work on packets](packets.md), and we made no echo beside it.

## When the survivors are full

Each region had two nodes of four cores that were host and store at once, and about 60% busy. When one froze, the other had twice its load and 50,000 objects to claim.

| 100,000 requests/s, one run each | Host threads | Last object back | Others' writes that failed |
|---|--:|--:|--:|
| `9b1b041`, one-core edges, two faults | 1 | 8.5 s; 9.5 s | 1; 0 |
| `cd0d976`, which has both leniencies below | 1 | 12.9 s | 16,748 |
| The same, with a profiler on the survivor | 1 | a write timed out | 51,751 |
| `acdfd76` | 2 | a write timed out | 17,267 |
| **`acdfd76` without the leniencies** | 2 | 10.3 s | 6,401 |
| The same at 50,000 requests/s | 2 | 7.6 s | 0 |

In the first run the busiest objects were refused for 15 s, and their calls failed. So we made two things more lenient: an object's pace was excused while edges caught up (`cd0d976`), and a throttle opened
faster (`b0735cf`). The next runs, on other machines, were far worse. Calls that had been refused were now queued, until they timed out and were sent again.

**A wrong guess: that the survivor's one loop was the limit.** It ran for 62% of the time, and its profile was flat. But a second loop gained nothing: the machine was 85% busy, and 8% was stolen.

Without the two leniencies it was better, though not well. That is one run against three, and we cannot say which of the two mattered. We took both back, except that queues of up to 64 calls are still excused:
without that, the simulation once found a few calls refused after an outage. That mixture has not run on real machines.

## What has to change

- **A cluster needs room, and this one had none.** A region's neighbour gets twice its load. At half the rate nothing failed.
- **With room it is still slow:** 7.6 s for a node and 9.9 s for a region, against 3.7 and 5.8 with a few thousand objects. We [later found](failover-time.md#on-real-machines) waits, the generators' connections, and the compiler.
- **Without room it should fail better.** Refused calls come back at once over sockets, and the trouble outlasted the fault by half a minute. A lost host's objects all go to its neighbours, however
  full those are, while the standbys in the next region have time to spare.
- Leaders several times stepped down for want of a quorum while objects were being stored flat out, with no fault. We guessed that their own loops had been late, and allowed for that (`bb29faf`). It happened again. [More on that](a-rush.md).
