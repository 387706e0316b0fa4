# Many machines

Before [the large runs](benchmarks-until-0.2.0.md#many-machines) we carried a quarter of `peak-cluster` on real machines in five regions. It showed that failover was not ready.
Each region had two nodes of four cores that were host and store, and there were three million objects. The raw summaries are `small-*` and `shared-*` in [journal/results](results).

| Waits are ms above the floor: p50 / p99 / p99.9 | Required | *Small*: 75 edges on one core each, `9b1b041` | *Shared*: 80 edges on 20 machines of four cores, `cd0d976` |
|---|---|---|---|
| Success | 99.99% | 100% | 100% |
| Warm write | p99 25 | 24 / **104** / 196 | 19 / **51** / 90 |
| &emsp;absolute | | 69 / 282 / 333 | 60 / 277 / 300 |
| Cold write | p99 450 | 85 / 262 / 350 | 77 / 217 / 238 |
| Delivery | p99 60 | 24 / **92** / 168 | 19 / 49 / 77 |
| Cores: held; used by the machines; by the nodes alone | 112, at a quarter | **115**; 73; 27 | **120**; 63; 30 |
| With a room of 12,500 added: its deliveries' p99; a warm write's | 250; 25 | **289**; **153** | |
| A bare echo within a region, p50 / p99: idle; at the run's packet rate | | 2.5 / 5; 3.6 / 45 | |

| Layout | Requests/s | A node freezes: half / all back after (s) | A region is cut off: the same | Success, % |
|---|--:|---|---|--:|
| Small, `9b1b041` | 100,000 | 4.9 / 8.5, and 5.6 / 9.5 | 6.7 / **13.8** | 97.5 |
| Shared, `cd0d976` | 100,000 | 6.3 / **12.9** | 9.5 / **timed out** | 97.7 |
| &emsp;again, with a profiler | 100,000 | 6.7 / **timed out** | | 96.2 |
| Shared, `acdfd76` | 100,000 | 5.8 / **timed out** | 14.7 / **timed out** | 96.8 |
| &emsp;less `cd0d976` and `b0735cf` | 100,000 | 5.7 / **10.3** | | 99.4 |
| &emsp;the same | 50,000 | 5.6 / 7.6 | 6.3 / 9.9 | 100 |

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

## What had to change

- **A cluster needs room, and this one had none.** A region's neighbour gets twice its load. At half the rate nothing failed.
- **With room it is still slow:** 7.6 s for a node and 9.9 s for a region, against 3.7 and 5.8 with a few thousand objects. We [later found](failover-time.md#on-real-machines) waits, the generators' connections, and the compiler.
- **Without room it should fail better.** Refused calls come back at once over sockets, and the trouble outlasted the fault by half a minute. A lost host's objects all go to its neighbours, however
  full those are, while the standbys in the next region have time to spare.
- Leaders several times stepped down for want of a quorum while objects were being stored flat out, with no fault. We guessed that their own loops had been late, and allowed for that (`bb29faf`). It happened again. [More on that](a-rush.md).

## What we changed, and what came of it

[Shorter waits](failover-time.md), [a lost region's load shared out](placement.md), and [gentler limits for full survivors](full-survivors.md) came together, and so did more room and more connections for the generators.
The table cannot tell their parts apart.

| | Requests/s for each host and store | Hosts in a region | A node's objects back | A region's | Failed |
|---|--:|--:|--:|--:|--:|
| Before | 10,000 | 2 | 8.5 s, or never | 13.8 s, or never | up to 4% |
| Before, with room | 5,000 | 2 | 7.6 s | 9.9 s | 0 |
| Before, a tenth of the size | 6,400 | 1 | | 7.7 s | 0 |
| After, three tenths | 8,000 | 3 | 4.1, 4.5 s | 7.7 s | 0 |
| After, in full | 8,000 | 10 | 4.4, 5.6 s | 8.5 s | 0 |

In the last two the region's clients went to all other regions, and in the first three to the nearest. The third row says that room, and the generator's connections, were much of the old trouble.

**A wrong guess: that cutting off a region with its clients is the same test.** Only a tenth of its objects then have callers left, and they were back in 4.0 s.

**Another: that storing 40 million objects would take five to seven minutes.** One machine's figures said so. It took 160 s.

## Few edges or many

The same hosts, on the same day, at 400,000 requests/s:

| Edges | Their cores: held; busy | Packets a second at a host | Hosts' cores busy | Warm write, p99 above the floor |
|--:|--:|--:|--:|--:|
| 300, five to a machine | 240; 130 | 28,000 | 102 | 34 ms |
| 30, each with four cores | 120; 65 | 14,000 | 83 | 36 ms |

Ten times the edges cost 84 more busy cores, and only 22 of those are in our processes. So the price of 300 edges is packets, as [expected](packets.md). We still built no relays: they would add a hop to save packets on a fifth of those cores,
the hosts', and the edges' own packets would stay.

## A thousand machines

We expected the one-core stores to be the limit, and gave them 160 machines. They were half busy. **The edges were the limit**: 12,000 packets a second each, where 75 such edges had had 8,900, and a quarter of their time stolen.
Half the requests, with all the deliveries, left them 61% busy. A cluster like this needs more edges, or larger ones; no change to our process, which took 11%, would have helped much.

What the run found in our code: sockets that [went silent for good](sockets-through-failover.md) behind a broken link, and [needless links](a-rush.md) at the start.
And while objects were stored flat out, the leaders of two groups still stepped down for want of answers, after three seconds now. The logs that we kept of the full peak show none, and no measured run without faults had an election.
