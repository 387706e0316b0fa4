# Memory and quarantine

## The problem

Clients decide how many objects a host has, how large they are, and how much an edge has half read. And an edge resends an
unanswered call to the next host, so one call that ends its host would end them all, about three seconds apart.

## A host's budget

Asking the heap does not work: under ZGC it is nearly always full of garbage. So each activation is charged 1,000 bytes, its name
and its cached state. Recent keys and loads in flight count too. Over 20,000 activations on a host of its own:

| Bytes for each | Charged | In a class histogram |
|---|---|---|
| a counter | 1,247 | 1,181 |
| a chat with one message | 1,410 | 1,395 |

[Since then](host-speed.md) a counter has shrunk to half that, and the charge to 440 bytes.

Over budget, the object that was called longest ago goes (now: of a sample of eight). If it has sockets, or was called in the last 2 s, it loses its state
and keeps its lease, so a busy object keeps its epoch. A claim takes even such leases if that would be enough, which is what lets a
failover into a full host succeed. Only when all that is left has calls waiting is a claim or a load refused.
[Later](large-state.md), all state came to go before any lease, and loads to ask for small pages.

A load is refused rather than kept waiting, because the calls that could make room may themselves be half loaded. Plain fields
are in no account, so a full collection that leaves the heap three quarters full drops the older half of the idle instances.

## Everything else that a client can grow

| | Bound | Beyond it |
|---|---|---|
| Half-read requests and frames, unread answers | 1/16 of the heap for each edge thread, at least 32 MiB, and twice that for all | those older than 2 s go, then the one that grew: 429, 1013 or a close |
| Arguments of calls that wait at an edge | 1/16 of the heap a lane, and 1/8 for all lanes | 429 |
| Connections, and so rooms and seats | descriptors, and one for each 12 KiB of heap | closed |
| Events kept for sockets that are behind | 4 MiB a room, 1/32 of the heap a lane, and 1/16 for all lanes | read from storage |
| Frames that sockets have copied and not sent | 4 MiB a socket, 1/16 of the heap a lane, and 1/8 for all lanes | sockets that are behind get 1013 |
| Loads in flight | 1/8 of the budget for each tenancy, at most 64 | wait |
| Large answers to reads | 1/16 of the heap waiting for one edge, at most 32 MiB | 429 |
| All links' queues | 1/4 of the heap, at least 128 MiB | the longest is reset |
| A mailbox | 1/8 of the heap, from 64 to 256 MiB | dropped, as by a lost link |

A trickling client is not timed out. It costs nothing until memory is short, and is then the first to go.

## Quarantine

A strike is part of the failed turn's commit, and is kept in the lease. A refusal is recorded under the call's key like any
failure, so P4 and the order of a socket's calls need no new rule. A term ends by the shard's key clock, or when one host has counted
all of it. The key clock moves in steps (30 s by default), so a term can be shorter by that much.

For a turn that would take its host down:

| | |
|---|---|
| Count the hosts that died under an object | blames the innocent, whose hosts die just as often |
| Last words, for the restarted process to report | too late: the resend reaches the next host first |
| Guard the JDK's allocating methods as the jar loads | a list that is never complete |
| Blame whoever allocates most while the heap grows | allocating is not keeping; the busiest object would be blamed |
| **Let the OutOfMemoryError fail the turn** | the JVM's flag for exiting has to go |

It is a strike only if the heap has room again once the turn has unwound; otherwise the turn was a bystander. A turn that goes on
allocating after it was told to stop is abandoned at once, without its second of grace, so that its strike leaves before the node dies.

Without the flag, Netty and JRaft would swallow an OutOfMemoryError and carry on. Our loops, connections and replicas now halt on one,
and while the heap is 7/8 full a thread keeps asking for 1/64 of it, so as to fail before smaller requests do. That is not
watertight, so a node without the host role should keep the flag, and `dev` gives it to those.

## Harm that belongs to no turn

A leak in a static field, a thread of the object's own, or `Unsafe` ended one host after another, and no turn was there to take the
strike. The simplest case was the worst: an exception on a thread that object code had started reached the node's handler for its
own bugs, and halted it.

| | |
|---|---|
| Probation: an object whose holders keep dying records each turn before it runs | A busy object is nearly always between that record and the next, so repeated `kill -9` convicts it. All 30,000 neighbours would pay a round trip for each turn. And a leak kills in somebody else's turn |
| The dying host names the running turn | The same for a leak; and a crash leaves no time to send anything |
| Forbid threads and static collections as the jar loads | Nearly every library has some |
| **Survive it: load the classes afresh** | Every instance on the host is dropped, and the code is compiled again |

Only the last was built. It blames nobody, so it cannot blame the innocent. When a full collection leaves the heap three quarters
full, and a second one still does after the host has dropped what it can, the host takes a new class loader, drops all instances,
and clears Jackson's caches. Threads of the old code fail at their next stop check. It is not tried again until a collection has
found room. What can crash outright is taken away: the loader hides `Unsafe` and `java.lang.foreign`, and native libraries do not load.

With a heap of 384 MiB the collection after a reload went from 350 MiB to 26 to 38, in 0.1 to 0.2 s.

One reference is enough to keep all of the old classes. A heap dump showed the first: a thread that takes over the loop
remembers the slow turn that it took over from, for life.

## A fast leak

`QuarantineTest` leaks 2 MB a call, about 120 MB/s, into a heap of 384 MiB. It failed in two runs of four, and we first cut its leak to a
quarter. That was wrong, and is undone. The collector's log of a failure shows a race that the host could hardly win:

| After | Heap | |
|---|---|---|
| 0 ms | 93% | The first full collection since 16% ends. The leak had looked like load, so the soft limit had risen to the whole heap |
| 230 ms | 99% | The host has noticed, paused for idle instances to go, and asks for a second collection |
| 290 ms | 100% | It reloads, which needs memory itself. Every thread stalls |
| 960 ms | 100% | It halts |

Shorter pauses would only move the rate at which the race is lost. So there is no race any more: **no turn starts while the heap is 7/8 full**, until
the reload has made room or has failed to. Leases are renewed meanwhile. The soft limit now stops at three quarters, so that garbage alone does not
get that far; whoever sets `SoftMaxHeapSize` by hand should do likewise. The test then passed ten runs in a row on six shared cores, and ten on two.

Reading for the cause found a second one. A turn of the old code that ended after the reload put its classes back into Jackson's caches, for
good. Such a turn now clears them again, and the host looks three times before it concludes that a reload has not helped.

## A hoarder in a heap that is well filled

The test of code that cannot be stopped once lost two hosts. We could not repeat that on a fresh host, in 30 runs on busy cores. But in the suite it follows a
test that fills the heap. A turn was suspected only once it had allocated a quarter of the heap, and a host with less than that free died without
a strike. Now 1/16 is enough, if the heap has grown by as much and is three quarters full (`Appetite`).

| Runs in which the first host died without saving the strike | Before | Now |
|---|---|---|
| 1 GiB, 640 MB leaked beforehand | 4 of 6 | 0 of 6 |
| 384 MiB, 220 MB leaked beforehand | 6 of 6 | 1 of 6 |

It is still a race. That code takes about 1.1 GB/s, the watchdog needs several ticks of 10 ms, and the strike needs a commit; the run that was lost had
about 130 MiB free. Only stopping a thread inside the JDK would end the race, and Java no longer can. The price of the new rule: a slow turn that makes much
garbage while something else fills the heap may get a strike.

## Endless turns on a busy core

`RunawayTest` failed whenever its cores were contended. A turn earned a strike only if it had computed for 100 ms by its limit, so that one which
was merely starved was not blamed. That is two thirds of the test's limit and a fiftieth of the real one, so it looked like the test's fault.

It is not only that. Turns of one kind lower each other's priority, and at the lowest a thread gets 1.5% of a core beside one busy thread: 72 ms
in 5 s. And 64 endless turns on an idle core get 78 ms each. Those would be stopped without a strike, and keep their method's threads for ever.
These figures are worked out from the scheduler's weights. Our trial at the real limit ran wholly at the lowest priority, and there all got strikes.

Scaling the 100 ms with the limit would have passed the test and changed nothing. Blaming a turn for what its kind has used would quarantine the
innocent. Now a turn that is runnable and cannot be blamed yet goes on, for at most 15 s more, until it ends or has computed enough.

| One endless turn, a limit of 150 ms, three busy threads on its core | Before | Now |
|---|---|---|
| Runs with a strike | 0 of 5 | 5 of 5 |

The price: such a turn holds its object for up to 20 s, and its caller may time out first. One that gets less than a two-hundredth of a core still escapes.

## What failed, and wrong guesses

Both of these ended a node with a 256 MiB heap, under 350 objects of 900 kB.

- **The largest holder was none of our queues.** JRaft pools the buffers that it sends entries in, up to 256 for each thread. The dump
  had 116 MiB of them, against 55 MiB of objects' state. The pool is now off.
- **Loads were admitted as they were queued**, when all 350 objects were still empty. The caches reached about 165 MiB on a budget of 64.
  Now a load is admitted as it is sent.

And the first run showed that an error on an edge's thread closed one connection, and halted nothing.

## What is left

- A very fast leak on a thread of its own, or one that something else holds, still ends each host in turn. [The docs](../docs/objects.md#limits) list the cases.
- A read of a name that has no home has no lease, and so no strikes.
- Answers that an edge or host has asked a shard for are not all paced: pages of missed events, and large results under repeated keys.
  A burst of them is bounded only by the link, which is reset.
- A store's bound on proposals is for each replica, and does not shrink with the heap.
- A connection can hold one read of up to 64 KiB uncounted, and an idle one keeps its descriptor for ever.
- A full host refuses a new object even if another host of the shard has room.
