# The seconds after a loss

## The problem

With [leases by share](leases-by-share.md) and [shorter timers](noticing-sooner.md), a lost host's objects could be claimed after 1.6 s. But they then
came back at only 6,000 to 15,000 a second, and under load a failover was no quicker than before. We had put that down to the work for each
object, without ever looking.

This time we looked in three ways, on virtual machines of eight cores that each ran a whole cluster and its generator:

- A temporary trace logged every change of leader, tenancy and roster, the time that each batch took, and each step of one call in forty.
- A script read the survivors' counters, and the CPU time of their threads, every 0.4 s.
- async-profiler sampled the survivors, and the JVM logged what it compiled and what it threw away.

The profiles were flat and told us little. The trace found five waits, none of which uses much CPU.

## What we found

### A busy method was sent to side threads

A host moves a method off its loop if the method has stalled the loop twice, for a spell that doubles with each further stall. On a virtual machine any turn can stall
for 10 ms, because its core is stolen or because it is the one that touches new heap. That happens most in a failover, when the heap grows and the cores are
full, and it hits the method that is called most. In one run `counter.add` stalled five times in 650 ms. A turn on a side thread costs two
wake-ups, so the host then served about 6,000 turns a second while it used a whole core.

We had met [such false alarms before](running-object-code.md), and had answered them by forgiving the first stall. The tests of that rule use a
manual clock, and the benchmarks that followed had cores to spare.

| Option | What became of it |
|---|---|
| Tell a false stall from a true one | Not possible from inside. Stolen time and page faults both count as the thread's CPU time. |
| End a spell after an unbroken run of quick turns, as many as the spell has milliseconds | Built first, and no help: 30,000 objects took 5.5 s. The stalls that had lengthened the spell also kept breaking the run. |
| **End a spell when 100 turns within 100 ms have together run for under 10 ms, and forgive the method** | Kept, as `QuickRun`. The same test took 4.2 and 4.0 s. |

The rule applies only to a method that is called a thousand times a second or more, and not while one of its turns is still slow. The price is that such a method, if
one call in a few hundred is slow, now holds up the loop for 10 to 20 ms more often. At that rate side threads cost the loop about as much.

### A new leader took three round trips to begin

The election was over after 1.41 s, but the shard served only after 1.88 s. JRaft's new leader first sends each follower an empty append to find
where their logs agree. The far follower is always a few entries behind, so that took two round trips of 150 ms, and committing the leader's first entry took a third.
A vote now says where the voter's log ends, and `FirstProbes` answers those probes locally. The shard serves after 1.57 s.

### Hosts heard of the new leader too early

A follower announces a leader as soon as it hears from it, which is before the leader accepts anything. A host sent its request, was declined, and backed off for up to 0.5 s.
The leader's own announcement did not count as news, because it named the same term. It does now, and a standby has its tenancy 0.2 s sooner.
At first everything was sent again at that announcement, and a store in `ScaleTest` got 462 packets in a second, above its limit of 450. Now only what the leader has refused is.
A new leader also ends overdue tenancies at once, and not at its next tick.

### Two windows opened too slowly

A standby's commits pass through its own congestion window and then through Raft's. Both start small, and the first grew by only a quarter to a half in each round trip, since it took the distance for
a queue. It was full for 2.4 s of a failover under load, and no turn starts while it is full.

| Option | What became of it |
|---|---|
| Start with a window of 1 MiB | Not built. On a link of 1 MB/s that is a second of queue, and nearly the whole tenancy. |
| Scale the growth by target ÷ delay | Built, and failed `DelayWindowTest`. A delay describes the window as it was a round trip ago, so a growing window overshot. |
| **Grow to the bytes that were in flight when the message left, times target ÷ delay** | Kept. That much would meet the target even if all of the delay were queueing. |

That was not enough on separate machines, where a standby is 200 to 260 ms from a commit and so can show little headroom. Its window was still full for 1.5 to 2 s. So a tenancy now opens its window to 2 MiB
when it first inherits, and Raft's window starts at 512 KiB. A tenancy that follows a lost one gets no such start, since on a slow link the burst might be what ended the last.

The next limit was TCP's own. Batches still took three or four round trips during the burst, on connections that had carried little before. With larger initial socket buffers and no slow start after idling,
which we changed together, they took at most about two. A program cannot ask for that without turning the kernel's tuning off, so it is [advice for operators](../docs/tuning.md#connections).

### Early answers were thrown away

An heir believed a leader's early answer only if that leader had applied every batch that the heir knew to be applied. But the answer is read on another thread, and a busy host
gets the result of a batch every 4 ms. So the answers to large batches were often overtaken, and their objects waited for two commits after all.
What matters is that the leader has seen every earlier claim of the same object, and all of those were answered before this claim was sent. The host now compares with what it knew at that
time. `testing/models/shares.pml` holds with the weaker rule, also with six operations (39 million states), and still fails without any.

No test had counted how many early answers were used. The simulation demanded only that some were.

## A return

A region that had been frozen for 15 s made its returning clients wait for 1.5 s. Its host needed half a second to learn that its tenancy had ended, a commit to open another, and a commit for each claim, only to find that
the standby held the object. A host whose tenancy lapsed long ago now turns calls away until it has a new one, and edges then try the next host in line, which is the one that has the objects.

Our first version measured the absence from the last result that the host had received, and did nothing. A host that thaws first reads the results that were waiting in its socket.
It now goes by the tenancy's own clock.

After a restart the longest waits came when the standby handed 5,000 objects a second to a JVM that had compiled nothing yet. The pace now rises to that rate over five seconds.

With five regions, the lead moved twice after a return: first to the replica nearest to home, which was fit at once, and two seconds later to home. Each move stops the shard for about half a second.
A leader now waits up to ten seconds for a better replica that has just begun to answer.

## The compiler

In the five seconds after a loss, each survivor falls out of compiled code 110 to 270 times and compiles 200 to 260 methods again. That is 30 to 45% of its CPU in those seconds. But hardly any time
is spent in the interpreter, so the compiler harms only by taking cores.

The plan was to run the failover code before it is needed. We did not build that, for two reasons. Half of the traps are guesses about types, many of them in the JDK's collections, protobuf and Netty, where a rehearsal would have to
repeat the real mix of types. And flags that forbid all such guesses show the most that any rehearsal could gain. Here a host with 15,000 objects froze under 8,000 requests/s:

| Flags | Compiling in three survivors, s | Last object back, s | CPU for a warm write, µs |
|---|---|---|---|
| None | 2.2, 1.9 | 3.4, 2.7 | 65.6, 64.8 |
| `-XX:PerMethodTrapLimit=1 -XX:PerBytecodeTrapLimit=1` | 2.2, 1.8 | 3.2, 3.1 | |
| The same, with 0 | 1.0, 1.2 | 2.7, 3.2 | 70.2, 68.2 |

So forbidding guesses halves the compiling, gains less than two runs differ, and costs 6% of every request. The flags stay off.

Three earlier pairs of runs, on machines that were losing much of their time to other guests, had each favoured the flags by 0.7 to 0.9 s, and we believed them. But the run with the flags always came second, and
the machines became twice as fast during those ten minutes. On a machine with no core to spare the gain may still be real. Compilers at a lower priority (5.0, 3.5 and 2.3 s in the same series) are equally unproven. Fewer compiler threads changed nothing in one run.

## The heap

Late in one failover, a third of the heir's working time went to committing new pages of heap. That is probably where the false stalls come from. With the heap held to 256 MiB the collector took
that time instead, and the last object was back after 3.4 s against 3.3. We changed nothing. A node that is not started by `dev` has [touched 512 MiB in advance](cold-jvms.md).

## Measurements

[benchmarks-until-0.2.0.md](benchmarks-until-0.2.0.md#the-seconds-after-a-loss) has the runs side by side. On separate machines, step by step and one run each, with the trace running in the last three:

| Last object back, s | A node that is host and leader, 8,000 objects | A region, 16,000 objects |
|---|--:|--:|
| Before | 4.3 | 7.3 |
| Without the five waits | 3.4 | 4.8 |
| With windows that open wide in a failover | 3.3 | 4.5 |
| With the kernel's settings as well | 3.0 | 4.2 |

Two later runs without the kernel's settings took 3.4 and 3.7 s for the node, and 5.4 and 6.2 s for the region, with a new leader's machine short of CPU. So the last two steps are smaller than runs differ, and
the evidence for them is the trace: the window that was no longer full, and the batches' times.

## Wrong guesses

- We expected to need a design that avoids the work for each object, such as fetching a share's orphans in bulk. But claims, lookups in the directory and checks of keys were each a small part of a flat profile.
  When one of these machines was slow, it acknowledged only 29,000 warm writes a second with no failure at all. That, and not the failover, kept 30,000 objects from being back in 2.5 s. When it was fast it did 65,000, and they were back in 2.2 s.
- We took the runs of one machine to be comparable. Its speed changed twofold within minutes, and not always with stolen time to show for it.

## What is left

- No write can be acknowledged before about 1.6 s after a host's loss, or 2 s after a region's. That is the tenancy or the election, and then three commits.
- With survivors that are out of CPU a failover is as slow as their backlog. One run that was overloaded even before the loss took 17.6 s.
- The lead follows the objects to a far refuge after 15 s, and that change of leader makes their writes wait for up to 1.1 s.
- An edge that thaws has lost all its connections, and may hear of each loss twice. Its first clients waited for up to 1.3 s on separate machines.

## A node that returns with a long log to apply

A check from outside killed a node with all roles for 90 s, and started it again. Its replicas took 19 s to apply 140,000 entries, and meanwhile the standbys handed its objects back. Writes to them took 4 s on average,
and five took 10 to 12 s, which is worse than any crash in that run. Our own runs had the node away for only 15 to 20 s.

A host already tells its shards when it is too far behind to be handed objects. It now says the same while any replica of its own node is catching up. The price is that objects stay with their far standbys for that long.

We thought that this closed the matter, and it did not. A later check from outside saw a plain return cost at most 3.7 s, but writes waited 19.6 s for a node that came back with an old disk, and 15.6 s after all nodes had lost power.
The change covers objects that standbys hand back. An edge can still choose such a node for an object that has no owner, and we take that to be the cause. It is not fixed.
