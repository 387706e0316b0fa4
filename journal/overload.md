# Overload

## The problem

With only a cap of 20,000 waiting calls, an object that takes 1 ms a call was offered five times its capacity for
8 s. Goodput was 32%, nobody got a 429, and 13,856 calls timed out with their outcome unknown. The object was
busy the whole time, with calls whose clients had left.

## Who refuses

| | |
|---|---|
| The host, when a queue is long | Each refusal still crosses the network and the host's loop. And refusing a socket's call has to end its room's subscription, or a later call could overtake it |
| The edge, for a while after each refusal | A far edge floods for a whole round trip each time that it reopens |
| **The edge, clocked by the answers** | built |

Every reply carries *pressure*: the delay of a standing queue, as a percentage of its aim. There is one for the object
(aim 200 ms) and one for the host (its mailbox, 50 ms; its shards' extra commit time, 200 ms), and each lane has its own.
While there is pressure, an answer earns the edge between 0.1 and 1.3 new calls, and exactly one when the queue is at its
aim. So nobody needs to know the capacity, the distance or the number of edges. The host still refuses what piled up before
that took hold, newest first.

A queue counts only once it has stood for 300 or 400 ms. A failover or a pause makes a long queue too, and the simulation
demands that no light load is ever refused for one.

**Fair shares.** A host has at most one turn of each object in its queue, so objects take turns. Within a throttle, a connection
that stays under an equal share may borrow against answers to come. That is fairness among *connections*, since clients
have no identity yet: beside 3,300 hogs' connections, a socket that asks for 20 calls a second is not light, and got 10% of them.

**A room's pace.** Writers may be at other edges than the listeners. So a lane that a big room is swamping asks the owner for
fewer events a second, and the queue then forms at the object, where it is dealt with like any other.

**Renewals.** Raft's messages, batches and their answers have a queue of their own in every link and mailbox. No flood changed an epoch.

## When it is the edge that is full

A refusal is not free, so clients that retry at once can spend the edge on nothing else. Such a client now waits for each
refusal (in the end, 300 to 600 ms). The whole cluster on four cores, offered five times its capacity; one run each, on rented machines whose speed
varies, so read only the large differences:

| Wait for a refusal | A queue stands after | Lane's aim | Flood | Goodput | Refusals' p99 |
|---|---|---|---|---|---|
| 400 ms | 1 s | 50 ms | 20 s | 31% | 5.0 s |
| 400 ms | 300 ms | 50 ms | 20 s | 113% | 5.7 s |
| 200 ms | 300 ms | 50 ms | 20 s | 100% | 2.6 s |
| none | 300 ms | 50 ms | 20 s | 77% | 2.8 s |
| 250 ms | 400 ms | 100 ms | 45 s | 71% | 4.8 s |
| 500 ms | 400 ms | 100 ms | 45 s | 80% | 2.7 s |
| **500 ms** | **400 ms** | **50 ms** | 45 s | 136% | 1.9 s |

Goodput can pass 100% because capacity is measured with nothing shed, and earlier, with less code compiled.

**No setting got every refusal out within a second.** The calls wait in the kernel's buffers, where we cannot see or refuse them, for
an edge thread that has a fraction of a core. We suspected the collector, but there were no allocation stalls, and neither a
pre-touched heap nor another collector cured it. Forty seconds after the start, the JIT's compiler threads had about half of the
four cores, and each edge thread under a fifth of one. Without the optimising compiler, goodput fell to 43%. What is left to try is
a cheaper refusal, and a larger share of the CPU for the edge than one thread among fifty gets.

That table is from before we let bursts through (see below), which raised the calls that a lane always admits from 200 to 2,500.
With that, and a generator that sends more, goodput is 69 to 99%, and another third or more of capacity is acknowledged too late to
count: see [the benchmarks](../BENCHMARKS.md). A fixed number serves a cold node and a flooded one badly at once. It should
probably shrink for as long as a flood lasts; that is untried.

## Wrong guesses

- *An object's pace is what it served lately.* One wait for a leader made it look hopelessly slow, and a light load was refused. It now
  goes by the better of two windows.
- The next refusal that the simulation complained of was right: the object really served only 40 calls a second. Each append to a log
  left an unknown gap before it, so every read after a write loaded again, across regions. A page now says how far beyond its range
  there is nothing.
- *A queue that has stood for 400 ms is a flood.* On two cores, just after the start, 500 clients making five calls each had a tenth of
  them refused, and one socket that pipelined 5,000 posts had 3,975. Now a flood is taken to have begun only when the queue is still growing past
  2,500 calls or two seconds, or stands at four seconds, and a socket is read no further than 1,024 calls ahead.
- *A queue of under four seconds that does not grow will drain.* Not if 180 clients each wait their turn: `torture` found that nothing was ever
  refused. After three seconds, the stricter limit applies.
- *Such an allowance can stay once it has begun.* At 12 turns a second, 64 calls are five seconds.
- *Every pushy client can wait equally long.* Those refused together then came back together, for ever, and a light client got through only
  a third of the time. With a random wait, and a longer memory of who was refused, it is four times in five.
- *The least commit time lately is the distance.* Not after the leader has moved.
- *A tick will see a flood coming.* One pass over 3,000 busy sockets took in 200,000 calls before the next tick. A pass that has
  lasted 300 ms now refuses by itself.
- *After a refusal, a room can resend its other calls.* They were refused one per round trip. Those behind it are now refused with it.
