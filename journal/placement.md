# Where replicas and objects go

## The problem

The first planner placed each group once, on whichever stores had arrived, and never moved anything. We started 1,000 simulated nodes
(150 stores, 250 hosts, five regions) within a minute. Seeds 0 and 2 start them in random order, and 1 and 3 region by region.

| Seeds 0 to 3 | Place once | Level at once | Level after a lull (kept) |
|---|---|---|---|
| Most shard replicas on one store (the mean is 3) | 11, 13, 9, 61 | 4, 3, 4, 4 | 4, 4, 4, 4 |
| Shards whose second replica is not in the nearest region | 7, 30, 0, 30 | 0 | 0 |
| Directory led from (b and d are best) | b c, a, a c, a | b d | b d |
| Replicas moved | 0 | 84, 118, 81, 134 | 17, 6, 13, 10 |
| Seconds from the last start to the last change | 1 | 4, 19, 3, 160 | 43, 32, 49, 44 |
| Pairs of a host and a shard that carry calls | 585, 480, 605, 474 | 351, 350, 351, 351 | 350 |
| One plan of a settled map, median ms | 50, 27, 37, 44 | 7, 9, 7, 6 | 11, 9, 6, 6 |

The second row is the worst: those shards pay up to 40 ms more for every write, for good. Here a move takes 3 s, and the times are from a busy machine.

## Replicas

A group's first member is at home and its second in the nearest other region, since writes wait for those two. **The third goes wherever
there is most room**, however far. With the two nearest regions, e holds no follower at all, and a and c hold three for each leader. The price is paid only in a
failure: a shard of a that has lost b may then commit in 150 ms and not 80.

A move must bring a quorum nearer home, or level the leaders, or level the replicas by cores, and none undoes an earlier of these. So there is no flapping, and
no timer to prevent it. Single moves do not always reach the very best layout, hence the 4 above. We left that.

**Shards wait for a lull**: half a second for each store that has just arrived, up to 20 s, and up to 90 s while one region has eight times the stores of another. A region's first shard
never waits, because a name's home is for good. The price is that names made during the lull crowd those first shards. `--initial-stores` avoids it.

**Wrong guess.** We laid out the very first shards for all stores present, unless the regions were lopsided. But 30, 30 and 5 stores is not eight to one, and cost 54 moves. Now
that happens only when the count is exactly `--initial-stores`.

## Hosts

Every pair of a host and a shard is a stream of up to 250 batches a second. Exact shares would have a newcomer take a fiftieth from each of fifty hosts, and serve
thirty shards. So shares are coarse. A host has a few **slots** in step with its cores, at least four, and a shard gets slots in step with its traffic. Its slots on a host are that host's
weight in the rendezvous hashing. With equal traffic, the busiest of 50 hosts has 1.11 times the mean. The tests demand under 1.35 with traffic that differs threefold, after churn.

The same is done once more in [each region that would take over](#sharing-a-lost-region). A lost region's load therefore lands on the hosts there as evenly as it lay at home. A single host's objects
go evenly to the shard's other hosts at home, which are made up to six with spares. A spare costs three renewals a second.

A newcomer's slots come from up to four shards. Should hosts then swap slots, until each has few shards again? Hosts joined one region one by one:

| | No swaps | Swaps (kept) |
|---|---|---|
| 50 hosts become 75: pairs | 175 | 90 |
| &emsp;objects moved at each join, over one host's fair share | 0.95 | 1.77 |
| 4 nodes that are host and store, then 4 more hosts: pairs | 16 | 8 |
| &emsp;objects moved | 1.35 | 1.58 |

An object moves once, and a pair costs packets for ever. The loser is the same code without the call of `Swaps`. Swaps also bring each shard to the host in its leader's process, so such a node
serves that shard alone until traffic says otherwise.

**We level by the shards' traffic, not by the hosts' CPU.** Traffic does not depend on the plan, so the plan cannot chase itself. One hot object cannot be split, and would keep a controller of CPU moving its
neighbours for ever. The price: a call counts the same whatever it costs.

**Wrong guess, twice.** An average over 25 s and a dead band of 15% seemed enough damping. A test in which all shards go from nothing to 10,000 calls a second, ±20%, moved slots at once: while the
average climbs, its first samples decide. So we waited for the average to catch up (`129ea60`). Then a run on 96 machines, filled and then evenly loaded, made 18 new maps and handed over 54,000 of 600,000 objects in five minutes.
We do not know how many of those were due to levelling, since that run also lost packets, and objects that fail over are handed back. But levelling had nothing to gain there, and every move shows in the p99.

Now traffic changes the map only when **a host of the region uses a third of its cores, and some host or standby has had 1.2 times its share for 40 s**. The figures live in the map, so a new coordinator does not start from zero.

## Shedding

A host releases an object when the shard says that the rightful host has renewed steadily for 3 s. That replaces the rule by which standbys handed objects back, and is the same rule. It releases
200 a second for each tenancy, or a twentieth of what that holds if this is more, and a standby 5,000. A host used to claim whatever an old hint brought it. Now it does so only for its own objects, or shed ones would
come straight back.

At first the next call restarted the object (`129ea60`). That makes a warm write cold once, and rarely called objects spread this over a long time. Now the old host asks the new one to claim it
as soon as the release is applied. One run each of `peak --scale 0.05`, regions 30, 80 and 150 ms apart, on a busy machine. A second host joined in region a, and later a second store in b:

| | The next call claims | Claimed ahead (kept) |
|---|---|---|
| Objects shed, of 10,200, within 15 s of the start | 5,047 | 5,106 |
| Of those on the new host by then | about 1,650 | all |
| Warm write, p99 above the floor in each second, before | 8 to 12 ms | 7 ms |
| &emsp;in the 35 s after shedding began | 36 to 49 ms in all but one | 7 to 19 ms, and 63 in one |
| Failed calls, lost sockets | 0, 0 | 0, 0 |

The second run then drained both newcomers, which took about 5 s for the store and 10 s for the host, and failed no call. The longest wait in that run was 0.5 s above the floor.
Standbys do not ask for such claims: they would come thousands a second to hosts that have only just started.

## Sharing a lost region

All of a lost region's objects used to go to the nearest other. [On real machines](many-machines.md#when-the-survivors-are-full) that region's load doubled while the rest idled, so every region needed
as much again to spare. But each shard has a third replica somewhere else. Now the map names a **refuge** for each shard, the region of its second replica or of its third, so that the survivors share by their cores.
The standbys there get the weights, and no failover waits for the coordinator.

That leaves the question of who leads. A replica cannot tell a dead leader from a dead region, so one order of election has to do for both. We built two, and ran `Loss` in the simulation: five regions of ten nodes
that are host and store, and one write to each lost object at the moment of the loss, from the nearest region. Work is free there, so the times show only the price.

| Region a lost; region c lost | All to the nearest (`8753340`) | Refuge ranks second (`fbaf17e`) | **Nearest ranks second (kept)** |
|---|---|---|---|
| Largest part on one region | 100%; 100% | 41%; 32% | 41%; 32% |
| Most added to one host | 108%; 123% | 49%; 39% | 49%; 39% |
| Last object back, s | 3.1; 2.9 | | 3.6; 3.8 |
| &emsp;once edges found a region silent sooner (`3093556`) | | 3.1; 3.1 | 3.3; 3.3 |
| Median write after 9 s, ms | 136; 106 | 226; 244 | 334; 360 |
| &emsp;after 33 s | 136; 106 | 226; 244 | 226; 244 |
| One node of a lost: most added to one host | 37% | 23% | 23% |
| &emsp;last object back, s | 3.1 | 3.2 | 3.1 |
| &emsp;median write until its repair, ms | 164 | 194 | 144 |

The other three regions' losses put at most 40% on one region and 51% on one host, and took up to 4.0 s where they had taken 3.1. A node's figures depend on where its shard's third replica happens to be. With 49 hosts, 30 stores and 60
edges in each region, which are the servers of a thousand machines, the most on one host fell from 127% to 45% for a and from 122% to 37% for c. The last object was back after 3.9 s and not 3.4, before `3093556`.

Ranking the refuge second looks better for a region, but the simulation flatters it: there the first in rank always wins. A real leader lets its far follower lag by up to 25 ms, so we expect a busy shard's near replica
to have the longer log, win anyway, and hand over just as the claims arrive. And nodes die far more often than regions. So **elections favour the nearest, as before**, and it does not matter who wins. When a home's hosts have all been
silent for 15 s, the coordinator moves the refuge up, and the lead follows. Without a coordinator, writes just stay a round trip slower.

**The price** is distance. Until the lead follows, a commit from a far refuge crosses twice, and clients that went to the nearest region pay a further hop throughout. We measured it with real processes on four cores,
three regions 30, 80 and 150 ms apart, two shards in each, and 1,000 requests/s. No region had cores of its own there, so this too shows only the price.

| 6,000 objects, one run each | All to the nearest | Shared |
|---|---|---|
| Objects taken by b and by c | 6,000 and 0 | 3,000 each |
| Last back, with 5,000 connections for them | 4.1 s | 4.5 s |
| Last back, with 1,000 | 6.0 s | 7.6 s |
| Failed calls | 0 | 0 |

So clients that queue for connections pay the distance once for each turn of the queue. **We have not yet measured the gain on full machines.**

**It does not depend on load.** A quiet cluster would be better off with the nearest. But a threshold may be on the wrong side when the fault comes, and our busy machines' processes used only about half of what the
machines did. So it goes by size: a region with one shard, as in `dev`, goes whole to the nearest.

Two things had to change with it. The first home to choose put all its third replicas into the emptiest region, which leaves only two to share, so homes now take turns. And a lone shard in a refuge of 24 hosts had all of them
sending it batches: in `ScaleTest` its leader's busiest second rose from 266 packets to 449. A shard now takes 16 standbys, or twice its hosts at home if that is more (425).

**Wrong guesses.** We counted a region's cores from its nodes that were not yet taken to be gone. A new coordinator takes none to be gone, and so changed the refuges. And we halved how often standbys ask about
other hosts, which changed nothing: they were resting for a second between rounds anyway. What helped was not to ask in the first five seconds.

## A move that never ends

A newcomer that lives but cannot take its replica held its move open for ever. A report of failure would miss a copy that is retried in silence, so we go by time: **ten minutes, doubled at each try**, so that a very large replica
gets there in the end. The seat always goes back first, even to a dead member, because then the map names everyone who may vote. The usual repair, drain or levelling follows, and for an hour prefers any other store.

The old voters are just what a leader reports while it is still adding the newcomer. So it now also says which revision it is working towards, and the newcomer deletes nothing before that is the map's.

**Wrong guess.** We stopped JRaft's stream to the newcomer, expecting the change of voters to fail. In `MembershipTest` it then never ended at all. The leader now steps down, which costs that group one election.

## Not done

- A shard is never split, and a name never changes shard. So a new store takes followers' replicas at once, but a leader's load only as new names come. Nor are shards merged when stores leave.
- Replicas are levelled by number, not by size or traffic.
- While a leader's replica moves within its region, the next region leads, and writes take one more round trip.
- A lost region's clients are not ours to spread. If they all go to the nearest region, its edges still get twice their load.
