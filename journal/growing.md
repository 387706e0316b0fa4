# Growing from three nodes to a thousand

## Every new shard is a home

[Routing by share](routing-by-share.md) first let a region keep the homes that it began with, so that edges would still guess old names right. A later shard got names only by transfer.
`ScaleTest` then failed. With no fault, the worst host's busiest second went from 198 packets to 475, and the worst store's batches from 45 a second to 132.
Its stores join one after another, so each region had one home. Its shards did not report their shares either, so nothing ever levelled them. They do now.

Real processes did level, but late. We tried both designs on three empty nodes that nine more joined. Each row is one run, with all twelve on four cores.

| Design | The first 400 new names after a region's four shards had leaders | Shares moved |
|---|---|---|
| Later shards get names by transfer (9090485a) | 183, 92, 81 and 44. The next 400, about 25 s later, were even | Three quarters |
| Every shard is a home (231bac3c) | 114, 80, 95 and 111 | None |

The first shard makes one transfer at a time, so that delay grows with the number of shards: about 90 s for 21 in the simulation. We chose the second design. It has three prices:

- An edge's guess at an old name is often wrong after growth, as it was in 0af4bc01. That costs a hop within the region.
- A shard that gives old shares away also gives away its future names in them. With 12,000 old counters, the first shard was left with 9% of the new names, and the others with 30% each, until levelling has reason to act again.
- Every shard that retires has 1,024 shares to give away, which takes eight transfers.

**What went wrong.** A survey gives a shard's total, and the coordinator took that to be even over its shares. A shard now has full shares of an older home beside its own empty ones, and in one test levelling ended 11% from the mean.
A survey now keeps the earlier estimate, and spreads only the growth evenly. A new coordinator still begins with an even estimate.

## What a grown cluster costs

`ScaleGrowth` fills three nodes with 4,000 objects of 50 kB from one region. The other nodes then start in random order, a thousand in a minute, with the roles and the load of [`ScaleRun`](the-map.md#the-simulation).
Raft's messages are left out, and copying takes only its round trips. CPU is the real time of the coordinators' timers on a busy machine, in a JVM that is colder at the smaller sizes. Each column is one seed.

| Nodes, with the three coordinators | 10 | 100 | 1,000 |
|---|--:|--:|--:|
| Shards in the filled region | 2 | 3 | 21 |
| From the first arrival until no shard is a quarter above the mean, to the next 10 s | 20 s | 40 s | 180 s |
| Calls a second afterwards | 30 | 320 | 3,020 |
| Links in use | 19 | 1,089 | 41,165 |
| Peers of the mean node | 4 | 22 | 82 |
| Packets for each call, with deliveries to rooms and all upkeep | 3.9 | 12.5 | 16.1 |
| The leading coordinator's packets/s | 12 | 38 | 55 |
| Its kB/s | 1 | 12 | 74 |
| The coordinators' CPU, in ms each second | 6 | 11 | 38 |
| The map, in kB | 2.1 | 10 | 92 |
| Its share tables, in kB | 0.07 | 0.18 | 1.7 |

No call reaches a coordinator. Links grow faster than the nodes, 38 times for ten times as many, because an edge has a link to every host that its clients use. That is not fixed.
An idle link made two `getsockopt` calls each second at both ends, for its round trip and its losses. It now makes them only when something has been sent or heard. Its keep-alive every 10 s stays: an unused link is closed anyway,
so this is paid only for the links that a failover would need, and finding one of those dead at that moment would cost seconds. We read these costs from the code, and did not time them.

## Two costs that grew with the square

**The planner.** Only a tenth of those nodes are stores. So we also ran the planner alone, on `Fleet` and `ModelShards`, with every node a host and a store, in three regions.
For each group, every plan searched all stores for a better member, and all hosts for a swap. `Seats` now keeps its answers until a count changes, and `Swaps` visits only a shard's own nodes.
The two had about half and a fourteenth of the profile; we timed them only together. The maps had the same sizes at every step.

| Stores | 12 | 99 | 999 |
|---|--:|--:|--:|
| One plan while shares move, before | 7 to 11 ms | 14 to 24 ms | 370 to 500 ms |
| After | 5 to 8 ms | 5 to 16 ms | 44 to 82 ms |
| The map | 5 kB | 42 kB | 371 kB |
| Level after, if a transfer takes 2 s | 40 s | 120 s | a third done after 300 s |
| Back to three stores, all drained at once | 120 s | not done after 20 minutes | not finished |

The one plan that adds 996 shards still takes 0.6 s. A retired shard stays in the map with about 150 bytes.

**Drawing owners.** Whenever a crew changed, each of its hosts drew every share's owner three times, and a draw visits every host. While a thousand nodes arrive, each region has one shard with a hundred hosts, and this took two thirds of the simulation's time.
A crew now remembers each share's owner. That saves a real host two draws in three. Simulated hosts share their crews, and so gain more.

**Growing and shrinking were slow.** All old data left through the first shard, one transfer at a time, and returned the same way. Going from 33 shards to one took at least 256 transfers in a row.
Shards now [split and merge in rounds](splitting-in-rounds.md). The times above are from before that.

## New names on six partitions

Three processes on four busy cores created 720 names a second, and we read each thread's CPU time over 30,000 names. At that rate few names share a log entry, so these costs are on the high side.

| One partition's thread, on its leader | µs for each new name in the whole cluster | Full at |
|---|--:|--:|
| Raft's loop | 14 to 18 | 57,000 names/s |
| The state machine, if all such threads' time on a node is charged to the two partitions that it leads | under 29 | over 35,000 |
| The log's writer, as the mean of a node's seven busy groups | 26 to 29 | 35,000 |

So we estimate that six partitions carry 35,000 new names a second, if their threads have cores. That is extrapolated fifty times, and no run has reached 20,000. On one-core stores, [packets](finding-objects.md) set a lower limit.
