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

The same is done once more for the region that would lead next. A lost region's load therefore lands on all the hosts there, as evenly as it lay at home. A single host's objects
go evenly to the shard's other hosts at home, which are made up to four with spares. A spare costs three renewals a second.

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

## Not done

- A shard is never split, and a name never changes shard. So a new store takes followers' replicas at once, but a leader's load only as new names come. Nor are shards merged when stores leave.
- Replicas are levelled by number, not by size or traffic.
- While a leader's replica moves within its region, the next region leads, and writes take one more round trip.
