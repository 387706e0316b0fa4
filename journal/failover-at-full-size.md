# A failover at full size

## The problem

With a region frozen at `peak`, the last object was back after 8.5 to 9.6 s, and the other objects' p99 was 2.2 to 4.2 s. The targets are 5 s and 1 s. Earlier studies had all been made at a tenth of the size.

## Where the time went

This is `peak-region-loss` on 32 cores, with 166,665 lost objects. A script read each survivor's counters four times a second, and its threads' times twice.
*Before* is one run of 3b49e20f, whose load ended six seconds after the freeze, which flatters it. *Midway* is one run with the first three changes below, but without the pacing of starts.

| Seconds until half; 90%; the last | Before | Midway | The least |
|---|---|---|---|
| An edge has taken the host for dead, and sent its calls on | 1.4; 2.1; 2.1 | 1.2; 2.0; 2.0 | 1.05, which is two time-outs |
| The region's five groups have new leaders | 1.59; 1.59; 1.59 | 1.54; 1.54; 1.54 | 1.45: a time-out and three round trips |
| The tenancies have ended, and the heir makes its first claims | 2.1 | 2.0 | 1.75: two more commits |
| Objects are claimed | 6.4; 7.7; 7.7 | 5.0; 6.8; 7.3 | |
| Loads of further state are made | 7.7; 8.4; 8.4 | 6.8; 8.3; 9.0 | |
| The moved clients' rooms have subscribed again | 3.4; 3.7; 4.4 | 2.8; 2.8; 3.0 | 2.05 |
| **An object acknowledges a write** (half; 99%; the last) | 6.8; 8.1; 8.4 | 5.5; 7.7; 8.1 | 2.05 for the first, and about 3.2 for the last |

The 3.2 s take work to be free: 220,000 calls share 30,000 connections, and each holds one for a commit of 150 ms.
**So the timers are within 0.3 s of their limit, and all the rest is a queue for cores.** The last objects were last only because the generator sent them last.

| The survivors' 24 cores, as a mean over seconds 3 to 7 | Before | Midway |
|---|--:|--:|
| Edges' lanes | 6.8 | 7.3 |
| Hosts' loops | 3.1 | 3.5 |
| Stores, and the rest | 3.1 | 3.3 |
| Compilers | 4.1 | 3.2 |
| Collecting, and new pages of heap | 1.9 | 2.9 |
| Idle | 3.8 | 3.2 |
| Threads that waited for a core | 46 | 28 |

The kernel of these virtual machines left three cores idle while dozens of threads waited.

## What changed

Each figure is one undisturbed run on a machine of its own, with a warm-up of 15 s and 10 s of load after the freeze, unless it is starred. A star marks a run on a shared machine, under the sampling script and a profiler.
Other work made requests cheaper between the third row and the fourth, so that gain is not the pacing's alone.

| | The last back, s | The others' p99, s | The generator's lateness at p99, ms |
|---|--:|--:|--:|
| 3b49e20f, in three earlier runs | 8.5 to 9.6 | 2.2 to 4.2 | |
| Five loops for the heir instead of three, and two compiler threads for each JVM instead of twelve | 7.4 | 1.27 | 455 |
| A cheaper generator, and compilers at their usual priority | 8.1\* | 2.0\* | 48\* |
| Starts behind running objects, and answers to one loop | 7.0 | 0.76 | 11 |

**A node that is only a host** had three loops for eight cores, as if it had an edge and a store beside it. Once the compilers had finished, those loops were full.

**Every JVM of `dev` had compilers for the whole machine.** Twelve survivors then ran over forty optimising threads at once. Each now has its share. This gains nothing where a node has its own machine.

**The generator was a limit of its own.** It used 6.1 of its 8 cores before the fault, and never got beyond 167,000 answers a second, so no server could have been back in under about 6.5 s. It ran 300 to 600 ms late for seven seconds, which is part of every wait.
By its profile, about a third of its time went to Netty's pipelines and codecs, whose objects had left the cache. Its plain connections are now bare sockets, with a small reader of HTTP and of WebSocket frames. Its cores at `peak` fell only to 5.1, since half of the rest is the kernel's, and it now sleeps more often. It sends the same calls and makes the same checks.

**A host's starts overtook everything.** It started 128 inherited objects "in each pass", by a timer. But a timer also fires between the parts of a row of turns, so the row grew without bound, and the mailbox gives up only 256 messages for each row. The host's calls then waited 0.7 s.
Now the next 32 start in a task behind that row. Each answer of a shard also went to all of a host's loops, and was weighed by reflection for each, which took 5% of their time.

### Beside 02eea3b8

These are three runs each in turn of the benchmark's full command, under one generator. Other tenants disturbed all six. The cores waited for the hypervisor for under 1% of their time only in the last.

| | 02eea3b8 | 5d2cd658 |
|---|---|---|
| Seconds that the cores waited for the hypervisor | 554; 79; 356 | 192; 337; 24 |
| The last object back, s | 21.4; 11.8; 22.7 | 10.3; 10.7; 8.0 |
| The others' p99, s | 23.2; 10.4; 19.3 | 1.9; 3.3; 0.68 |
| Success, % | 95.5; 100; 97.7 | 100; 100; 100 |

So the 5 s are missed, the 1 s is met only on a quiet machine, and a few stolen cores still break the 10 s.

## What failed

| Tried, in one run each | The last back, s | The others' p99, s |
|---|--:|--:|
| All optimising compilers on one core, from just before the fault | 25.0 | 6.7 |
| The same, without the compiler's bets, and with 2 GiB of heap touched | 15.1 | 8.0 |
| Those compilers in the idle class | 9.0 | 2.5 |
| Two compiler threads and no bets, beside 7.4 and 1.27 | 8.3 | 0.88 |
| Optimising only after 15 times as many calls, beside 7.0 and 0.76 | 8.3 | 1.23 |
| A machine counts as full from 75% busy, and the heap is touched, beside the same | 6.8 | 0.66 |

**Starving the compiler is the worst thing that we tried.** With it on one core, the cluster answered 4,000 calls a second for two seconds, which slow code cannot explain. The loops probably wait for locks that a compiler holds, though we did not trace that. The first of those runs was also disturbed by other tenants.
So [the lower priority](compiling-beside-calls.md) is gone. We did not time that change by itself.

**A rehearsal cannot spare the compiling.** One survivor with all roles fell out of compiled code at 165 places in seven seconds. They are spread over Raft, the edge, the host, protobuf, Netty and the JDK's collections, and each throws away whatever had inlined it.

Five more runs were too disturbed to compare. One timed out, and the others took 9 to 17 s. Among them was the only run with five loops and twelve compilers, so those two changes were not timed apart.

## What stands in the way

By the midway profile, a failover costs about 50 core-seconds beyond the steady load: 25 for the first writes with their claims, 7 for the backlog, 3 for new connections and 16 for compiling. The steady load leaves 9 or 10 cores.
Being back in 5 s allows 28. So even with no compiling it would take 5.7 s, and the rest must come from a cheaper request with the roles apart. A first write's profile is flat, and the edge's largest part is the kernel's `send`.

With `--edges 2 --hosts 5`, the 24 processes take 19 cores before any host is lost. In one undisturbed run its 35,693 objects were back after 4.3 s, and the others' p99 was 0.67 s. We did not trace that run.

The 48,000 objects that were waiting when the heir opened its tenancy were claimed in the log, since it had no shares yet. Their starts are not paced, and probably set the others' p99.
