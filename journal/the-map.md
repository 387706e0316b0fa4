# The map, and whatever else grew with the square of the cluster

## The problem

Every node reported to the coordinator's leader each second, and ten times a second while the map was changing. It got the whole map
for every version, and the coordinator logged the whole map too. The coordinator may have one core, on which a packet costs up to 250 µs.

Nobody had run more than a few dozen nodes, so we first built something to count with.

## The simulation

`ScaleRun` runs the real membership, coordinator, planner, edge, host, directory and shard on one thread. There are three coordinators, and a store, six
hosts and three edges in every ten nodes, in five regions. A thousand nodes start in random order within a minute. Then each edge joins 200 rooms
and writes ten times a second. A host dies, then the region that leads the coordinator, then the other coordinators. All die silently.

A *packet* is what one node sends another in one instant. Sent and received are added up, for the worst node of each role. Raft's own messages,
TCP's acknowledgements and keep-alives are left out, and nothing takes CPU time. The smallest cluster has 12 nodes, since each has one role.

*Before* is bb248b1, which also had the earlier planner. *After* is 81aa71c. Each figure is from one seed.

| The busiest coordinator | 12 before | after | 100 before | after | 1,000 before | after |
|---|--:|--:|--:|--:|--:|--:|
| Packets/s while nodes join | 101 | 23 | 738 | 71 | 7,737 | 83 |
| In the worst second of that | 220 | 149 | 1,600 | 175 | 16,000 | 199 |
| kB/s while nodes join | 8 | 2 | 512 | 24 | 126,000 | 267 |
| Packets/s when idle | 22 | 14 | 198 | 44 | 1,998 | 90 |
| Peers when idle | 11 | 5 | 99 | 5 | 999 | 18 |
| Worst second after a region is lost | 30 | 18 | 446 | 55 | 4,792 | 132 |
| Versions of the map | 7 | 9 | 48 | 50 | 512 | 98 |
| Its log, in kB | 6 | 2 | 162 | 29 | 16,857 | 653 |

| The others | 12 before | after | 100 before | after | 1,000 before | after |
|---|--:|--:|--:|--:|--:|--:|
| An idle edge's packets/s | 2 | 2 | 2 | 38 | 2 | 65 |
| A loaded edge's packets/s | 33 | 43 | 111 | 128 | 259 | 196 |
| Its peers | 5 | 5 | 39 | 41 | 146 | 157 |
| A store's worst second, host lost | 88 | 62 | 326 | 161 | 1,210 | 200 |
| A store's worst second, region lost | 57 | 49 | 581 | 324 | 1,321 | 359 |
| Longest wait, host lost | 2.7 s | 2.6 s | 2.2 s | 2.3 s | 2.2 s | 2.5 s |
| Longest wait, region lost | 0.8 s | 1.7 s | **timed out** | 3.6 s | **timed out** | 3.8 s |
| Calls that failed | 0 | 0 | **4** | 0 | **348** | 0 |

The worst idle edge is now a relay. The others still have two packets a second. *After* has one more edge, which joined to be timed, and
that shows at 12 nodes. So few calls cross regions there that its wait for a lost region says little.

## Three ways for reports and changes to travel

All three send changes instead of maps, and make at most one version a second in a cluster of over 200. At 1,000 nodes:

| | Relays | Slower reports (56e35de) | Those, and gossip (59af066) |
|---|--:|--:|--:|
| A coordinator's packets/s while nodes join | 83 | 272 | 106 |
| Its worst second, then or under load | 199 | 866 | 248 |
| Its kB/s while nodes join | 267 | 2,167 | 651 |
| Its peers under load | 18 | 400 | 416 |
| An edge's peers while nodes join | 66 | 7 | 158 |
| A newcomer is in every map after | 1.5 s | 1.6 s | 4.2 s |
| Each node is heard of every | 1 s | 10 s | 10 s |

- **Slower reports** go straight to the nearest coordinator, a hundred a second in all, and changes are pushed back. It is the simplest. But
  each version costs a coordinator 400 packets, and the planner and `status` would work from figures that are ten seconds old.
- **Gossip** has each node compare versions with a random other every second. That spares the coordinator nearly as well as relays do. But every
  exchange is with a new peer, and so needs a new connection, which the count above leaves out. We did not gossip the reports: each
  message would then hold all of them.
- **Relays** won. Each region has one for every 25 nodes, chosen by a hash, so that all agree and a newcomer changes little. A node reports to one of them,
  that to the nearest coordinator, and that to the leader. Changes are pushed down the same way. The price is that a relay has about 90 packets a second.
  The coordinators' load is still linear, at a twenty-fifth of the slope.

## A go-between must not get a node taken for dead

A node whose relay is silent for 1.5 s turns to the next, and then to the coordinators. That does not cover a relay which answers but reaches
nobody. We thought of acknowledging each report from end to end. But then, with the coordinator down, every node would try every relay.

Instead **the leader counts a node's silence only from when it has asked that node itself**, 40 nodes a second at most. The node answers directly, and
changes its relay. So a fault in the tree can make reports late, but cannot move a replica. `RelayTest` sets `--repair-after` to 4 s, and then kills a relay, cuts one
off, freezes all coordinators, and lets nothing through but the leader's own questions.

## Changes

Three other pieces of work were adding fields to the map, so a change knows none of them. It is taken between the two *encodings*: "keep these bytes,
add those". It ends with a checksum of the result. A node whose result differs says so, and fetches the map whole.
Every node keeps the last 64 changes, and can serve them or the whole map. So a newcomer asks one seed, and a node that restarts asks its relay.

We expected to need an incremental `Layout` and lazier saving. With one version a second we did not: applying, parsing, indexing and encoding
a map of 1,000 nodes takes 0.55 ms. It is still saved before it is used, because a store that restarted with an older map would delete replicas
that this map does not give it. The leader's planning and asking take 10 to 20 ms of CPU a second, and 60 ms at most in one go.

At first a change kept or replaced a whole node or group. At 1,000 nodes `ScaleTest` then failed its limit on the log, with 626 kB for a map of 84. We listed
the fields that each version changed. While nodes join, a region has only one shard, whose crew grows to hundreds of names, and every version wrote all five crews
out again for the few hosts that had come. Those versions were nearly nine tenths of the log. One more took 35 kB to mark 94 groups as founded.

Now the encodings are compared in blocks, wherever fields end. The format of a change is as it was. The same 90 versions, replayed:

| Compared by | Log, kB | Time to make a change, ms |
|---|--:|--:|
| Whole nodes and groups | 626 | 0.25 |
| Blocks of 48 bytes | 99 | 0.48 |
| 32 | 87 | 0.71 |
| 24 | 95 | 0.49 |
| **16** | **84** | 0.47 |

## What else it showed

| | Was | Is |
|---|---|---|
| A lost region's hosts | found dead one after another, about 1.6 s each, which broke P5 for a shard with six | all pinged at once |
| Has the tenancy ended? | every lane asked each 50 ms | asks each second, and the shard tells those who asked lately |
| Who leads? | every lane asked three replicas each 200 ms | the same cure. A shard's own few hosts still ask that often |
| Hosts beside one that is down | pinged each 400 ms by every lane | each 2 s |
| Hosts with quiet rooms | pinged each second | 20 pings a second in all, but each host at least every 5 s |
| Hosts that are down | pinged each 300 ms for ever | the same budget, until they are needed or leave the map |
| Distances | every node measured them | about two nodes of a region at a time |
| Connections to seeds | kept by any node with under 32 links, so a seed had nearly all | closed after two idle minutes |
| `/v1/admin/shards` | looked at every group for each answer | looks at one. It still asks every replica, so do not poll it on every edge |

The first had been [found and mended](bugs/earlier.md) once before. That cure pinged a shard's hosts after 400 ms of trouble. But a call that had merely
*chosen* a dead host moved on at once, and so the trouble never lasted that long.

The slower pings have a price. An edge that only listens to a dead host's rooms, and has rooms on a hundred other hosts, may now take 6 s to notice.

Changing what is sent changed what each seed draws, and `PaceTest` then failed for one. That was an old bug: an edge lets modest clients in on credit, the
host refused those calls, and no answer repaid the debt. An idle object stayed shut for over 8 s. The debt is now written off after half a second without answers.

When all 1,000 nodes start within 3 s, the worst second at a coordinator had 3,782 packets, most of them from nodes that measured distances before they were
in the map. Without those it has 1,534.

## Real processes

`bench/idle-cluster` with the same mix, on one crowded machine, with no delays and only the quick compiler. Packets are TCP's own counts, in and out,
140 s after the cluster was ready. Each cell is the median node and then the worst. One run each.

| | | 12 before | 12 after | 100 before | 100 after |
|---|---|--:|--:|--:|--:|
| Connections | coordinator | 13, 13 | 13, 13 | 101, 101 | 8, 8 |
| | store | 7, 7 | 9, 9 | 22, 25 | 42, 48 |
| | host | 4, 4 | 6, 6 | 6, 6 | 10, 19 |
| | edge | 3, 3 | 3, 3 | 3, 3 | 1, 40 |
| Packets/s | coordinator | 24, 67 | 42, 69 | 70, 351 | 86, 99 |
| | store | 175, 179 | 176, 180 | 327, 340 | 383, 398 |
| | host | 12, 12 | 14, 14 | 13, 14 | 15, 55 |
| | edge | 4, 4 | 4, 4 | 4, 4 | 3, 66 |
| % of a core | coordinator | 1.3, 2.8 | 1.6, 4.1 | 1.7, 7.8 | 2.3, 4.3 |
| | store | 5.1, 5.4 | 5.2, 5.2 | 8.2, 8.9 | 8.6, 8.8 |
| | host | 1.3, 1.3 | 1.3, 1.4 | 1.2, 1.3 | 1.3, 1.8 |
| | edge | 1.1, 1.1 | 1.2, 1.2 | 0.9, 1.0 | 1.1, 1.8 |

*After* also has the directory's learners, and links that are kept warm for failovers. The dearest idle node is now a store.

## What is left

- An edge still talks to every host whose objects its clients use, and a host to every such edge. That is the load's own shape.
- Each seed is dialled once by every node, and keeps that connection for two minutes.
- An edge that holds a hundred hosts to be down may take 5 s to notice that one is back. Pinging sooner when a call finds none of a shard's hosts up is one line. It stayed out
  because seed 2227 then failed: `Backlog` took an object's pace for 10 calls a second when it could serve hundreds, and refused a
  write just after the faults had ended. That has since been [mended](failover-time.md#at-full-size), and the line could now go in.
- 1,000 nodes were only simulated here. Relays have run in real processes, but have failed only in the simulation.

When relays became stores, two cases of `RelayTest` were weakened: a relay that dies now has replicas of its own, which rightly move, so the map could no longer be required to stay the same.
Two further cases now take away only a store's work as a relay. In one it is dead to the edges and hosts, and in the other it answers them and passes nothing on. Both demand an unchanged map again.
