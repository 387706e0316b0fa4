# Full links between regions

## The problem

A check from outside has 200 clients in each of three regions write values of 100 kB, over links of 5 MB/s. Nothing fails. The links could
carry 15 MB/s of writes. We acknowledged **0.2 MB/s** in both of two runs, and in one of them three of the six groups changed leader. That
run's logs have seven leaders that stepped down, and eight tenancies that ended.

- Two nodes had one connection. Raft's messages went first in our own queue, but a heartbeat and 16 MiB of appends were both Raft's
  messages. And nothing overtakes the megabytes that are already in the kernels' buffers.
- An append that waited for three seconds timed out and was sent again, behind its own first copy. One that did not fit into the window was
  failed, which made JRaft start over too.
- A host put up to 8 MiB of commits in flight before the first answer could tell it that the shard was slow. Its renewals are in the same
  sequence, so its tenancy ended.

## How it got past the tests

No test limited bandwidth. The network of our tests of replication, and the relays of `torture`, delay and cut. On loopback a link is
never the first thing to fill.

## What we do now

**Each class of traffic has its own connection** (`TrafficClass`): Raft's heartbeats, votes, probes and replies; appends; pieces of
checkpoints; and everything else, which includes commits and renewals. Only nodes that share a group have more than one.

**Three windows are steered by delay** (`DelayWindow`). Each keeps the link full and its queue short, and the excess waits where it harms
nobody else.

| Window | Aims at | The excess waits |
|---|---|---|
| A tenancy's commits | 400 ms for a whole commit | at the host, as calls that can still be refused |
| A group's appends to one peer | 100 ms of queueing on the link | in the leader's log |
| A download's pieces | 600 ms for each piece | on the sender's disk |

For appends, the round trip of a heartbeat and the time that the follower spent saving are both subtracted. Otherwise a distant follower or a
slow disk would shrink the window, when what they need is a larger one.

A renewal is still an entry in the log, behind the commits of its own tenancy. It no longer waits long, because little is let into the log.

## Measurements

Acknowledged MB/s. Each figure is one run, on a machine that was busy with other work. No leader changed in any run of the last three rows.

| | The check | Links of 1 MB/s | Values of 900 kB | Every call crosses a link too |
|---|--:|--:|--:|--:|
| Before | 0.2, 0.2 | | | |
| Windows, but one connection | 9.1 | | | 0.7 |
| Connections, but windows fixed at their largest | 14.3 | 0.1 | 9.3 | |
| **Both** | **14.1** | **0.8** | **8.0** | **3.5** |

The check alone would have been passed by either half. The harder variants are why we keep both. Each half was taken out by changing one
line, in `TrafficClass.of` or in `DelayWindow.hasRoom`.

**The cost to a warm write** did not show in one side-by-side run of `counters` at 1,000 writes a second, on three nodes of a busy machine: 1,494 µs
of CPU per request before and 1,496 after, and 5.6 and 5.7 ms above the floor at p50. We have not measured it at peak load. Replies no longer
share packets with appends, which may matter on machines where packets are dear.

**A wrong guess.** We first thought that a window at the host would be enough to bound its commits. But a host checked for room when it
scheduled a turn, so hundreds of turns could pass before the first had committed. In that state the three variants gave 0.0, 5.8 and 1.3 MB/s,
tenancies ended, and once a leader changed. The check [just before a turn's code runs](bytes-per-process.md) closed that gap. We do not know
what caused that one change of leader, and it did not recur.

## Appends that were late, and not lost

Three of 1,000 [schedules](schedules.md) still failed under `full-links`. There were several causes, some in the server and some in the harness. In the one seed that replayed, the group that stalled
had only a trickle of writes. It shared its links with the overloaded group. JRaft's log showed 74 calls timing out in those 27 seconds, and just before that, appends of an ended term that were still arriving.

**An append timed out while it was still in the queue.** Its bytes then no longer counted against the window, and JRaft sent it again, behind the first copy. So each time-out made the queue longer, and every group on
that connection then timed out too. That is congestion collapse. The windows prevented it only while the queue stayed under three seconds, and each group has a least window of its own.

| Option | Trouble |
|---|---|
| A longer time-out, or one that doubles | a slower link or more groups reach it again, and a real loss is repaired later |
| No time-out, since the transport reports every loss | a replica that is starting drops messages without a word |
| One window for all groups to a peer | shortens the queue, but puts a shared lock on every append, and a late answer still passes for a loss |
| **Start the time-out once the append is known to have left the link** | a small message every half second while an append is overdue. A real loss is noticed up to a second later |

`DeliveryChecks` sends that message on the appends' own connection, and the peer answers it at once. It replaces the allowance of time by size, which assumed a slowest link.

**A connection with a backlog could be taken for dead.** Replies travel on another connection, so the sender of appends hears nothing on theirs, and asks for a sign of life. That question waits behind the backlog, and
after three seconds the connection was closed. An end that only listens now gives a sign of life unasked, and part of a frame counts as being heard. We found this by reading, and `IdleLinkTest` shows it.

**The simulated network starved small messages.** A connection got one write per turn, however small, so heartbeats queued where TCP would have packed them into one segment. That is a fault of the harness, and we corrected it.
It is our best explanation for the leader that was deposed, but that seed did not replay, so we have not shown it.

**`Proposals` ran on the real clock.** The harness replaced calls of `System.nanoTime`, but not the reference `System::nanoTime`, which is how `Proposals` gets its clock. Its two seconds were therefore twenty or more simulated ones,
and depended on the machine's load. We found this last, when a later seed stalled with 588 entries uncommitted, which the bound should have made impossible. Real nodes were never affected. It also explains why such seeds did not replay.

**Downloads had the same collapse.** A download asked for its pieces again after two silent seconds, and a dozen downloads on one slow link wait longer than that for their turns. The time-out now follows the delay, and doubles when it expires.
We found this by looking for the like, and `PieceRequestsTest` shows it.

These are the calls that JRaft logged as timed out in seeds 1 to 4, with no fault but `full-links`. None of the sixteen runs broke a check, and in all of them `Proposals` still had the real clock.

| | Before | After |
|---|--:|--:|
| One write per turn | 510 | 521 |
| Small writes share a segment | 278 | **0** |

The tests had missed the collapse because `FullLinkTest` lost appends and never delayed them, and the check from outside has links of 5 MB/s.

**Why `Proposals` has no `DelayWindow`.** We considered it, and did not build it. That window suits a sender whose excess can wait. A proposal that does not fit is dropped, and its host must notice and send a whole
stream again. A window that starts small would drop the burst after each failover on a healthy link. One that starts at 32 MiB halves only after it has carried as much, which is two minutes on these links.
The present rule drops only once the oldest entry is late, as CoDel does, and so needs no estimate.

## The option that we did not build

One connection with an end-to-end window and priorities in our own queue would also keep a heartbeat out of a router's buffer. It needs
large frames to be cut up, acknowledgements of its own, and a congestion controller for all traffic on top of TCP's. A mistake in it would slow
every call. Separate connections have no state to get wrong, and a lost packet of an append no longer holds up a heartbeat either.

## Leaders that stepped down with no fault

[A rush](a-rush.md) describes leaders that deposed themselves while objects were stored flat out, although their followers still heard
them. The old version shows the same pattern in this check: a leader stepped down because it heard no quorum, and its followers stood only
four to sixteen seconds later. A follower takes any append as a sign of its leader, however late, so it is content for as long as the queue
drains. Its replies, meanwhile, waited behind the appends that its own node was sending the other way, as the leader of other groups.

That fits what we saw on real machines, and replies now travel apart. But we have not shown that those links were full, and have not repeated
that run. So this is a likely explanation, and not a proven one.

## What is left

- With links of 1 MB/s most calls time out instead of being refused early, and the links carry writes whose callers have gone.
- Calls between edges and hosts share a connection with commits and renewals. They go second in our queue, but not in the kernel's. That
  matters only where one node is an edge and a host, another is a host and a store, and calls fill the link between them.
- Every tenancy may have 256 KiB and one commit in flight. Dozens of tenancies with large commits can therefore still queue for seconds on a slow link.
