# Declining later, and the seconds of a region's loss

## The problem

At 0.6 of `peak` a region's loss took about 9 s, and [standing heirs had gained nothing](whose-time.md). We counted every node's messages by kind for each quarter of a second, with a temporary trace that is in all runs of a region's loss below.

## Where the seconds go

With cores to spare, and 5,000 lost objects, one run took 3.3 s:

| After, s | |
|--:|---|
| 1.0 to 1.25 | Edges give the lost host up |
| 1.5 to 1.75 | The shard has a new leader, and the old tenancy ends |
| 1.75 to 2.0 | The standbys have tenancies, and claim |
| 2.25 to 2.5 | The near standby acknowledges its first writes |
| 2.75 to 3.0 | The far one does |

No ramp or back-off is in that. The generator's retries equal about 2.5 s of its load even then, with no call refused for overload. So they are probably mostly its own, for sockets whose edge is dead.

At 0.6 of `peak` the first writes come only a little later. The rest is a backlog of about 145,000 calls, which shrinks by at most 35,000 a second. We found this in those seconds:

- **Every heir declined.** A loop did so when it was 100 to 250 ms behind, and gave up its shares. So in most runs over four fifths of all claims went through the log, and not through a look.
- **Untouched objects were sent abroad.** An edge without a hint avoided the host that had declined, although that held the object. A far standby then claimed it in vain, up to 14,000 times a second.
- **Objects had strayed before the fault,** in eight of nine runs, because hosts had declined during set-up.
- **A slow election left no host to call.** After 2 s both standbys called the shard unreachable, and edges shunned both for 3 s. That happened in four of nine runs.
- **One heir got every object.** Its three loops and its links' thread ran or waited for a core about 95% of the time, but it counted eight cores as its own.
- The compilers took three to four cores for three seconds, and the collectors up to five.
- The generator had given two thirds of its spare connections to regions that lost nothing.

## What changed

| Change | By itself |
|---|---|
| `bench` starts nodes with the warm-up and the heap reserve | The last object was back after 9.3, 8.7 and 8.9 s, against 11.1, 10.2 and 12.9. Other tenants took more time from the latter runs |
| A loop declines only when it is a second behind | Not measured alone. No objects had strayed in two of three runs. The third was overloaded before its fault |
| Edges and heirs take the backlog 64 calls at a time, and a late host has separate lines for objects that it holds | Not measured alone |
| Shunned hosts are tried again once the shard has a leader, if no other is left | Not measured alone |
| A host's room counts only the cores that its threads can use | The heir still got every object, so we reverted it. It is fb44b50a |
| A full host is still asked first for its own objects | Not measured alone |
| The generator gives spare connections to the region that needs them, and connects from four loopback addresses | Its lateness at p99 fell from about 430 ms to 170 with the addresses, on different machines. The connections did not shorten the failover, and the others' p99 is about twice the earlier figure, since more calls now reach the cluster at once |

## Side by side

These are runs of `peak-region-loss --scale 0.6` with `--edges 4`, in turn and under one generator. Both versions were warmed up. The fault came after 12 s of load.

The first trial had the second, third and fourth of those changes:

| | Before | After |
|---|---|---|
| The last object back, s | 14.5, 8.3, 10.8 | 10.6, 21.5, 11.0 |
| The others' p99, s | 5.3, 1.3, 1.6 | 1.9, 19.4, 1.9 |
| Core-seconds lost to other tenants | 451, 236, 267 | 98, 678, 87 |

**That was no gain, and probably a loss.** We had taken declining for pure waste. But it had also been what moved load to the second survivor, since the weights saw no lack of room.

The second trial had all the changes:

| | Before | After |
|---|---|---|
| The last object back, s | 11.1, 10.4, 9.2 | 10.4, 11.7, 9.7 |
| The others' p99, s | 3.5, 3.0, 2.0 | 2.1, 3.7, 1.4 |
| The others' median, ms | 545, 450, 271 | 239, 320, 193 |
| Redirects in the first eight seconds | 22,000; 15,000; 18,000 | 0; 4,000; 7,000 |
| Core-seconds lost to other tenants | 118, 109, 47 | 114, 80, 59 |

**The failover is no faster, and the others' p99 is no better.** There is less waste, but the one heir's loops and links are full, on a machine where threads wait for a core longer than they run.
We kept the later decline because objects stay at home without a fault. It probably costs a survivor that is really too small most of a second more before others help. We did not measure that.

## Coming back

Three nodes with all roles and their clients shared five cores of a busy machine. Each region had 6,000 counters. Each figure is one run.

| | Before | Ready after at most 8 s | And only once shards have leaders |
|---|---|---|---|
| One node restarts: its edge is ready after, s | 14 | 8 | 8, 8 |
| The longest wait there, at 500 writes/s, s | 0.4 | 0.8 | 5.5, 0.5 |
| All restart: the edges are ready after, s | 22 | 9, 8 | 12, 12, 10 |
| Every object has been read after, s | 28 | 37, 23 | 24, 24, 22 |
| Claims for the 18,000 objects | 21,962 | 36,974; 30,794 | 18,000; 28,054; 29,409 |

The bound alone caused more claims after a restart of all nodes. Edges took clients five seconds before any call could be served, so every host declined, and objects went to whichever had caught up first.
The long warm-up had hidden that an edge counted a shard as reachable until it had missed three probes. With that mended, every object started at home in only one run of three.
One edge that was ready after 8 s answered nothing for 5.5 s. We do not know why, and it may be the price of the bound. So coming back is not yet free.

## What is left

- A host's loss and the full `peak` were not measured. A standby still opens its tenancy when it is first called, which costs it about one commit.
- A call can still wait in the mailbox, the intake, its object's queue, among the stalled objects, and in its method's queue. The slices use the fourth, and none was removed.
- `full-heir-takes-every-object` took 9.9, 10.5 and 8.1 s. Each write at the far heir crosses between regions three times. Moving the shard's leader there at once would save one of those.
- `cold-cluster-keeps-writes-waiting` failed once, with a write that waited 30 s, and passed once. The earlier code also passed once. `busy-object-goes-to-a-cold-host` passed twice, but its busy object stayed with the standby.
