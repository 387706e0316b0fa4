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

### Early answers were thrown away

An heir believed a leader's early answer only if that leader had applied every batch that the heir knew to be applied. But the answer is read on another thread, and a busy host
gets the result of a batch every 4 ms. So the answers to large batches were often overtaken, and their objects waited for two commits after all.
What matters is that the leader has seen every earlier claim of the same object, and all of those were answered before this claim was sent. The host now compares with what it knew at that
time. `models/shares.pml` holds with the weaker rule, also with six operations (39 million states), and still fails without any.

No test had counted how many early answers were used. The simulation demanded only that some were.

## A return

A region that had been frozen for 15 s made its returning clients wait for 1.5 s. Its host needed half a second to learn that its tenancy had ended, a commit to open another, and a commit for each claim, only to find that
the standby held the object. A host whose tenancy lapsed long ago now turns calls away until it has a new one, and edges then try the next host in line, which is the one that has the objects.

Our first version measured the absence from the last result that the host had received, and did nothing. A host that thaws first reads the results that were waiting in its socket.
It now goes by the tenancy's own clock.

After a restart the longest waits came when the standby handed 5,000 objects a second to a JVM that had compiled nothing yet. The pace now rises to that rate over five seconds.
