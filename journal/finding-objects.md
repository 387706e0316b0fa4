# Finding an object from 300 edges

## The problem

[The directory](directory.md) was built on the belief that a warm call has a hint. With three edges it does. With 300, each sees
1,333 requests a second, spread over 400,000 active objects of its own region and 1.6 million of the others.

We counted before we built. The model is a sum over the two million ranks of `peak-cluster`: the chance that an edge has not yet
seen an object, times how often it is called. An edge keeps the 430,000 hints that a heap of 1 GiB allows. Drift is left out.

| Edges | After | Calls with no hint | Lookups a second | Of those, to an active object in the same region |
|---|---|---|---|---|
| 300 | 1 min | 49% | 198,000 | 156,000 |
| 300 | 5 min | 30% | 120,000 | 84,000 |
| 300 | 1 hour | 14% | 56,000 | 27,000 |
| 30 | 1 min | 22% | 88,000 | 54,000 |
| 30 | 5 min or more | 14% | 56,000 | 27,000 |

Each lookup was a round trip before the call, to one of six partitions. And a partition has three members, so two regions of five
had no copy of it. There, the lookup of a *warm* call took 30 to 130 ms, against a target of 25.

## Guessing

A new name's shard is a hash of the name over its region's shards, and its host is a hash over that shard's hosts. So an edge can
work out where an object of its own region will be, and send the call there, marked as a guess.

The host must be sure of the home before anything runs. A lease is not proof: a [claim ahead](cold-starts.md) that lost its race
leaves one in the wrong shard. A lease under which a call has been taken is proof. With the bug planted, so that any lease would do, the
simulation's 38th seed ran a turn outside the name's home.

The first plan was for a host that is not sure to say so, and for the edge to ask. That makes every dormant object and every new name
a round trip dearer. So the host asks the directory itself, and then runs the call, tries it on empty state, or tells the edge the
home. Round trips in a row, before any claim or commit (`GuessTest` counts the last column):

| With no hint | Always ask | Guess; the edge asks after a miss | **Guess; the host asks** |
|---|---|---|---|
| Active, in this region | 2 | 1 | **1** |
| Dormant, in this region | 2 | 3 | **2** |
| A new name | 4 | 5 | **4** |
| In another region | 2 | 3 | **3** |

The model, with those costs. A round trip is two packets, less whatever shares one.

| 300 edges, after | Always ask | **Guess** | Guess, and hosts cache homes |
|---|---|---|---|
| 1 min: round trips a call | 1.49 | **1.20** | 1.15 |
| of them the edge's | 1.49 | **1.08** | 1.08 |
| lookups a second | 198,000 | **45,000** | 28,000 |
| 5 min: round trips a call | 1.30 | **1.16** | 1.12 |
| lookups a second | 120,000 | **39,000** | 20,000 |
| 1 hour: round trips a call | 1.14 | **1.13** | 1.08 |
| lookups a second | 56,000 | **31,000** | 12,000 |

Always asking is `543cc5c`, and guessing begins with `bb248b1`. The other two were only counted. The cache would save 4% of the round
trips, for 700,000 names a region in the hosts' heaps after five minutes. Its misses are more than 1% of calls, so it cannot move the p99.

On one machine a hop is cheap, and there is nothing to gain. These runs only show that little is lost: 100,000 equally popular counters, 1,500
writes a second, a tenth from other regions. Both versions ran at the same time, twice, on a busy machine.

| | Always ask: p99 above the floor, ms | Guess | Always ask: CPU a request, µs | Guess |
|---|---|---|---|---|
| `dev`'s three nodes | 8.1, 7.2 | 8.1, 7.1 | 1,107, 1,065 | 1,171, 1,053 |
| Two edges, a host and a store in each region | 7.0, 7.7 | 7.2, 8.0 | 1,451, 1,494 | 1,471, 1,533 |

We had first run them one after the other, at higher rates. Guessing then looked worse in three pairs of four (7.5 and 7.1 ms, 8.2 and 17.1; with
three edges a region 8.0 and 11.8, 8.3 and 11.5), while the machine's load swung between 20 and 60. We put that down to the load. The gain itself has not
been measured with real processes.

**When not to guess.** A right guess saves a round trip and a wrong one costs one. Each lane keeps the share of its last 64 or so homes that it
would have guessed, and guesses while that is above a half. It learns this from lookups too, so it needs no wrong guesses to find out when to start again.
A new name counts for nothing, as it costs nothing. The choice of a shard is now by rendezvous hashing, so adding one to n spoils one guess in n + 1,
where the remainder spoiled nearly all. A region that has more than doubled its shards since its names were made goes back to asking.

**The price.** A call for another region's object now passes a host that has nothing to do with it. If that host has just died, the call waits
about a second, until the edge knows. If it is overloaded and refuses, the edge asks the directory.

## A copy in every region

A hit is right on any replica, so the two other regions get learners. JRaft has them, as part of the group's configuration. Reading its source showed
two traps: every change of voters has to carry them along, and a learner that is made a voter keeps its old stream, whose answers are never counted.

So they are not in the configuration at all. The leader opens a stream to each learner in the map, and closes it before any change that makes it a voter.
Nothing can ask for their votes or count their answers. A learner runs the same code as a newcomer that is never promoted, restart gate included, so
promoting one needs nothing new. A dead learner holds up neither commits nor truncation, and comes back by checkpoint.

A third trap was our own. A leader delays what it sends to a follower if a nearer one is keeping up, and a near learner would have passed for that follower.

No promise rests on a learner, so the coordinator is quick with them. One that is silent for 30 s is replaced, and a member that is silent for
as long gets one beside it. An empty learner is never wrong, since only the leader confirms a miss.

## What a partition costs

`DirectoryCosts`: one leader on a real table, with no Raft and no network, on a busy machine. CPU in µs, compaction included.

| Names | On disk | Create | Hit | Miss |
|---|---|---|---|---|
| 1.7 million (40 million in 24) | 20 MB | 15 | 25 | 16 |
| 6.7 million (in 6) | 80 MB | 17 | 23 | 19 |
| 1.7 million, at a quieter time | | 10 | 14 | 10 |
| the same, beside it, with lookups on the group's loop | | 10 | 7 | 4 |

Moving lookups to the reader threads doubles their CPU. We did it all the same: 7 µs is little beside two packets, and on the loop one read from disk stops
every other lookup and every entry.

At 17 µs, six partitions take 200,000 names a second with half a core each. Packets are the real limit, since each name is a round trip from some edge to the leader. A small
machine manages about 3,000 of those a second, and would need 64 partitions. But every partition is a peer of every host and edge, and links that are seldom used
are slow to wake. So the default is half the number of the first stores, from 6 to 48.

## Wrong guesses

- *Guessing saves half of the round trips.* Only in the first minute. After an hour the edges have hints for the local objects that matter, what is left is mostly
  remote or cold, and guessing saves 1%. It still halves the lookups. It pays after every start of an edge, and whenever popularity moves.
