# A rush: storing flat out, and a thousand nodes at once

## Leaders that stepped down with no fault

On real machines it happened four times while objects were stored flat out. The logs are all that we have: the machines' samples of those minutes were not kept.

| Group | Since its node started | Next leader | After |
|---|--:|---|--:|
| a shard | 38 s | the same node | 1.5 s |
| a shard | 59 s | a follower | 1.7 s |
| a partition | 60 s | the same node | 1.7 s |
| a partition | 44 s | a follower | 2.2 s |

A follower stands 1.1 s after it last heard its leader, and needs two round trips to win. So in all four the followers had heard the leader until it stepped down, or later. **Nobody had
missed it. It deposed itself**, after one second without answers. All four were in one region, and in the first minute of load.

We stored 1.2 million objects on nine processes that shared five cores, with a watch on the links' thread and on each Raft loop.

| Guess | What we saw |
|---|---|
| RocksDB stalls writes | Not once |
| Answers wait behind the log or the applier | No stalled loop was in either. A heartbeat is answered without them |
| **Threads stand still while the heap grows** | Single threads for 0.3 to 0.6 s, mostly where they allocate, in the first 30 s. Followers were silent for up to 0.73 s |

That was the first run. Four shorter ones had no stall under load, with or without a heap touched in advance, perhaps because the machine had used that memory by then. **So we reproduced most
of a second's silence, and no step-down.** Lost packets would do the same: across regions, TCP needs a second for two losses in a row. We cannot say which it was.

We later found a [third explanation](full-links.md#leaders-that-stepped-down-with-no-fault), which fits better: answers waited behind appends.

The cure does not depend on that. Stepping down is needed only when a leader is heard but cannot hear: in any other failure the followers elect without it. So it now waits three seconds.
A one-way partition takes two seconds longer to get over, and P5 does not cover those. `ElectionTest` holds the answers back for 1.6 s, which deposed the old leader.
A leader whose *own* words stop for over a second is still replaced, as it must be. Against that, `bench/fleet` now touches a GiB of heap for each core of a host or store; that is a precaution, not a measured gain.

## What storing leaves behind

We stored 2.4 million objects in three shards, so that each store held as much of them as one of fifty does with 40 million. It took 242 s on five cores that a build also used, and no leader changed.

- **Compactions do not linger.** RocksDB's threads had used 49 s of CPU by then, and used 0.03 s in the next two minutes. No write was stalled. Each store had 1.5 GB.
- **The rate is bound by CPU.** It fell from 20,000 to 15,000 answers a second after a minute, which is when hosts begin to release what they made first. The last releases come about 70 s after the last creation.
- **One call waited 45 s.** Names go to all hosts alike, so the generator's calls pile up at the slowest, which refuses most of them each time. With fifty hosts of unequal speed that could pass the 180 s after which a
  generator gave up, so it now waits ten minutes.

We also tried to stop the pile from forming, by starting nothing while an eighth of the window was being retried. These runs stored 160,000 objects, most of them with many writes. Other work shared the cores, at least in the last two.

| | Took, s | Longest wait, s |
|---|--:|--:|
| As it is | 58, 68 | 7, 18 |
| No new objects meanwhile | 71, 69 | 17, 18 |
| No further writes either | over 150, 104 | 39, 26 |

Neither showed a gain, and neither was kept.

## A thousand nodes in one second

**What broke first was the map's distances.** The first measurement of each stood for good. But the first nodes in the map are the three seeds, and they measure while a thousand others are calling on them.
`RushTest` starts 200 nodes in one second, delays each first message to a peer by up to 2 s, and for 15 s each message to a seed by up to 0.6 s.

| Where a region's shards got their second replica | a | b | c | d |
|---|---|---|---|---|
| The nearest | b, 30 ms | a, 30 | d, 40 | c, 40 |
| As it was, seed 1 | e, 150 | wrong | wrong | wrong |
| seed 2 | d, 100 | d, 125 | d | c |
| seed 3 | e, 150 | e, 130 | d | e, 120 |
| Now, three seeds, with 200 nodes and with 1,000 | b | a | d | c |

Every write there would have paid the difference, for the life of the cluster. Now nodes go on measuring until the first groups are placed, the least figure counts, and a large cluster waits up to 10 s
for the figures to stop falling. We did not let them change afterwards: noise would then move replicas under load. `fleet ready` compares the outcome with the inventory.

Two more changes come from reading alone.

- **A hello had to come within 3 s.** A seed on one core with a thousand to answer may take longer, and each caller would then dial again, at the back of the same queue. A node without a cluster now waits 15 s.
- **A generator's spare connections are silent** until its region is lost. Where a network is slow to find a forgotten path again, that would count as our failover. One connection to each edge now has TCP keep-alives.
  Links between nodes had their own, every ten seconds.

Left as it is: an edge whose first packet to a host is late by over a second takes that host for down, and may send a few unowned objects to the next, which hands them back. That happens in the warm-up.

## Idle nodes with 150 connections

A minute after 703 real nodes had started together, with no load yet, an average edge had 158 connections. We suspected the measuring of distances, which now goes on for longer.
**It dials few.** In the simulation of that cluster an average edge had exchanged messages with 12 nodes in all.

The rest were links kept warm for a failover, which the simulation had left out. An edge that uses a host keeps links to the crews and replicas of that host's shards, and *any* message
counted as use. So one echo from a host cost dozens of links for minutes. A host that was the edge's relay, or reported through it, cost them for good. Now only what a peer says as a host counts.

| Links of an average node, and the most | Edge | Host | Store |
|---|--:|--:|--:|
| Real machines, before | 158, 415 | 173 | 135 |
| Simulated, before | 147, 374 | 164, 245 | 117, 168 |
| Simulated, now | 12, 55 | 37, 79 | 55, 106 |

The simulated figures count every peer since the start, as no link closes within two minutes. `RushTest` bounds them. An edge under load warms the same links as before. We have not measured real machines again.
