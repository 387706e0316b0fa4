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

## Where a takeover waits

A temporary patch timed each takeover's stages at full size, in one run of each kind. Times are means over each half second or second of the recovery, in ms.

| | A host, among 35,000 objects | A region, among 167,000 |
|---|---|---|
| Its look, which crosses no distance | 100 to 260 | 110 to 320 |
| Waiting for its start at the host | 70 to 340 | 50 to 380 |
| A batch of its tenancy, where 35 and 155 are usual | 140 to 290 | 270 to 440 |
| The heir's mailbox | 20 to 130 | 15 to 470 |
| Objects that come back in a second | 20,000 to 30,000 | 15,000 to 40,000 |

The host's run had the compiler's bets forbidden. Raft's windows never closed, commits' windows seldom, and the edges' lanes were at most 31 ms late. No lane reached its limit of 4,096 takeovers, so these runs say nothing for or against that limit.

**A region has one shard, so every takeover passes one loop three times,** for its look, its logging and its applying. In a small run that took about 15 µs. All the region's other writes wait in the same queue, which is why a lost host delays objects that it never had.
The generator's 36,000 connections then set the pace: each carries one write in the 0.7 to 1 s that a takeover lasts.

**A survivor throws away about 260 optimised methods,** and three quarters of them for a branch that had never been taken. Compiling again is two thirds of the optimiser's bytecode in those seconds.

## Three designs, none of which is enough

Each figure is one run. The last column is the share of the cores' time that the hypervisor took, and a run with over 1% says nothing about waits.

| | The last back, s | The others' p99, s | Stolen, % |
|---|--:|--:|--:|
| **A host:** 02eea3b8 | 5.5 | 2.8 | 0.2 |
| &emsp;541883de; the same under `bench/account` | 3.8; over 4.1 | 0.42; 0.50 | 0.3; 0.1 |
| &emsp;no bets | 3.6 | 0.42 | 0.3 |
| &emsp;no bets, no window on claims, and 128 starts at a time | 3.2 | 0.39 | 0.5 |
| &emsp;less work on the shard's loop | 7.2 | 7.1 | 18 |
| &emsp;that, and claims paced more tightly | 3.8 | 0.35 | 19 |
| **A region:** 541883de, under `bench/account` | over 6.6 | 0.47 | 0 |
| &emsp;with the one `Window` | 9.9 | 2.2 | 3.2 |
| &emsp;no bets | 8.6 | 0.58 | 0.2 |
| &emsp;no bets, and no window on claims | 7.6 | 0.66 | 0.6 |
| &emsp;less work on the shard's loop | 9.9 | 3.7 | 1.0 |
| &emsp;that, and claims paced more tightly | 18.5 | 7.5 | 12 |
| &emsp;that, and three shards for each store | 13.5 | 7.1 | 18 |

**No bets** is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation`. The first two flags cut the discarded methods from 264 to 26 in a small run. At full size all three cut the optimisers' work in a region's failover from 23 core-seconds to 13.
But the serving threads seemed to take 5 to 20% more before the fault, by a coarse sampling, and a flood's capacity was 5% lower. The main job would pay that all the time, so the flags are not set.

**Less work on the shard's loop** is kept. A look's grants are made on a reader's thread, and a claim changes its lease in place instead of decoding and encoding it three times. **Its gain is not shown.** In its one fairly quiet run the loop was still busy for 60 to 85% of the time, including its waits for a core, and the heir's mailbox was 200 ms late.

**Tighter pacing** began with 1,024 claims for each tenancy, and aimed at three times the quickest commit plus 100 ms. It kept the batches of a lost host's heirs under 200 ms, even on a disturbed machine, and is the likeliest way to the others' 250 ms. In a region's loss its window stayed near its floor, so it is not adopted.

So `ClaimQueue`'s window and `Takeovers` both stay. The two runs without them were quicker by 0.4 and 1 s, which is within the scatter, and the window is what protects renewals on a slow link.

**What stands in the way** is that three things are nearly full at once: the shard's loop, the heir's loops while they are compiled, and the machine. A region is back in 5 s only at 60,000 takeovers a second, and we saw at most 41,000.
One cheap thing is untried. In the third second about 200 shares were contested, and their heir then left them alone for four to eight seconds. So a fifth of the later takeovers went through the log, and took a second commit. We did not find who had contested them. [A later study](what-a-takeover-costs.md) did.
