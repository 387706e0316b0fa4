# One serving loop, and one rule for company

## The problem

A request of `peak` paid 17 µs for sleeping, waking and polling over a dozen threads on each node. Lanes, hosts' loops and the other loops had three kinds of thread, with two rules for using more of them. Five mechanisms decided how long work waits for company,
and without distance their timers were most of a write's wait.

[An earlier single loop](one-loop-per-core.md) lost, because it had six of them on a node whatever the load.

## Loops and their threads

This is how 3b49e20f placed them. [Sharing threads](sharing-threads.md) has replaced it.

Every real loop is a `CarriedLoop`: a queue, timers, and work for the end of a pass. It has no thread. A `Carrier` runs any number of loops, and a `LoopPool` decides how many carriers there are.

| Pool | Its loops |
|---|---|
| `serve` | an edge's lanes and a host's loops; the links too, on a node without replicas |
| `links` | the links and Raft, on a node with replicas |
| the machines' | one for each group |
| any `ThreadLoop` | that one |

A pass polls the sockets, and lets each lane send what it has read. Then the hosts' loops take their calls, run the turns in a row, seal and release, and then the lanes write. That repeats until all are quiet, or for about a millisecond.
What a loop sends in a pass leaves as one list for each address. So a mailbox is counted, queued and woken once for the list, and its receiver works stage by stage.

**Netty's `ManualIoEventLoop` does not fit.** Its thread can be set only once, and ours changes with the load and whenever a turn keeps the old one. `CarriedEventLoop` is that small adapter again, over Netty's own epoll.

**Lanes move, and connections stay.** A WebSocket cannot change its lane, and clients connect while the load is still low. So a node with one lane in use could never have spread them. Instead all lanes always have their share of the connections,
and a thread that carries several waits in the first one's epoll, which watches the others' descriptors. That reads one private field of Netty's. It also made the moving of HTTP connections unnecessary. Without epoll each lane keeps a thread to itself.

### How many threads

Each thread reviews its own loops ten times a second (`Occupancy`). One that is over four fifths busy gives half of its load away. One whose loops would fit on the others, with none of those over 70%, gives all of them away after a second.

**The first rule failed** (`7c07eb480`). It parted a thread at 60%, and joined two only if both together stayed under half. A cold start parts everything, and a loop that is alone costs more, so at the full rate each node stayed on seven threads that were each 35% busy.
None of them carried both a lane and a host's loop. The three without sockets kept no beat, and were woken by each lane. Sleeping and waking then still took 11 µs.

With the present rule a node at the full rate has three or four. In two profiles of different commits, the serving threads fell from 75 to 69 µs a request, of which their sleeping and waking from 8.8 to 5.0. **They mostly do not carry a lane and a host's loop together.**
A lane takes 37% of a thread and a host's loop 22%, so two lanes fill one, and three hosts' loops another. Only 6% of local calls stayed on their thread. The single thread is what lighter loads get.

### Users' code beside the sockets

| The turn | What happens |
|---|---|
| does not come back for 10 to 50 ms | The watchdog leaves it the thread, and all of that thread's loops move to a new one. Its loop then also parts from the others |
| takes over 1 ms, as its method's last turn did | Its time counts 16-fold against the thread. So its loop leaves the sockets once such turns take a twentieth of the time |
| is quick, but one of very many | A row of turns lets timers in every 0.25 ms, and the other loops every 1 ms. A saturated thread is halved every 100 ms, until each loop has its own |

We had planned to send a *method* to a side thread after its first slow turn. But on a virtual machine any turn can lose a millisecond, a cold JVM has no quick turn, and TypeScript's batches need their loop's thread. Parting the *loop* gives back exactly the separation that 02eea3b8 had, and changes
nothing in how costly methods share a loop. Raft never shares a thread with users' code.

### Stalls

A thread's stopwatch now runs from the moment at which its next pass is due. So it shows a thread that gets no core, and the empty tasks that probed each loop 40 times a second are gone.

## One rule for company

`Cadence` gives the beat for a poll, a batch and a log entry alike: slow enough to gather 48 items, between 1 and 4 ms, and no slower than the callers' patience, which is about an eighth of what their calls or commits take anyway. A light load on idle cores has none.
Polls and batches now fall on the same moment, and a batch is sealed at the end of the pass that this moment begins.

Where commits take under 5 ms, that patience allows no beat at all. A batch then leaves at the end of each pass, and an entry waits only while 16 others are on their way. The slower beat for a strained shard is gone, since full cores now double the company.

**What failed.** At first a stream that was too thin to fill a beat had none. But lone commits come in bursts too, and while 200 simulated nodes formed a cluster, a store's busiest second rose from 745 packets to 1,015. A beat costs a lone commit nothing, so it stays.

### Without distance

`bench/peers/run` had three cores of a busy machine for the servers, and the client shared one of them. These are writes a second, in single runs of 4 s.

| Clients | Before this rule | With it | etcd, minutes earlier | With it, when the machine was busier | etcd, just after that |
|---|--:|--:|--:|--:|--:|
| 1 | 521 | 714; 759 | 724 | 356; 336 | 351; 437 |
| 16 | 3,442 | 4,680; 4,487 | 3,646 | 2,551; 2,086 | 2,359 to 2,825 |
| 1,024 | | 25,559 | | 12,101; 12,590 | 9,613 to 10,210 |

So one client is about level with etcd, and 16 are between 0.9 and 1.3 times. That is too noisy to say whether the targets are met. The second column also has the flat calls and turns that arrived meanwhile.
In a trace of one client, a write passed nine wake-ups of 20 to 60 µs each, and a sync of 0.35 to 0.45 ms. It waited for no timer.

**A wrong guess: that fewer entries on their way would pay.** We expected one or two to gather more, as in the prototype. With 16 clients, limits of one, two and none gave 3,985 to 4,821, 4,487 to 4,680, and 4,607 to 4,873 writes/s. With 1,024 on the busier machine,
no limit gave 13,205 and 16,449, beside the figures above for two. The log already shares its syncs. The limit of 16 was not timed.

## Where a write waits at the full rate

This is a trace of 1.5 s, on 24 cores, with code that was not kept. Batches left every 2 ms, and napping threads were not woken. A warm write's median was 5.4 ms above the floor.

| Hop, in ms | Mean | p99 |
|---|--:|--:|
| Until the lane polls (half a period; not traced) | 0.5 | |
| From the lane to the host's loop | 0.3 | 2.9 |
| Until the batch leaves (half a period; not traced) | 1.0 | |
| From the batch to its result, beyond the round trip | 2.3 | 8.6 |
| &emsp;of which until its entry is proposed | 0.5 | 1.6 |
| From the result to the host's loop | 0.2 | 2.0 |
| From the reply to the lane | 0.7 | 3.1 |

In the same run, five switches were drawn anew each second, for 63 seconds, and we fitted each one's effect by least squares. The CPU is that of the serving, links', log's and machines' threads, which took 100 µs a request.

| Switch | CPU, µs | Wake-ups a second | Write p50, ms | p99 of a second |
|---|--:|--:|--:|--:|
| **Timers and tasks wake a napping serving thread** | +5.1 | +8,900 | −0.57 | −2.9 |
| Serving threads poll every 2 ms instead of every 1 | −2.9 | −3,700 | +1.31 | +3.4 |
| Batches leave every 4 ms instead of every 2 | −4.0 | −5,000 | +1.94 | +6.5 |
| The links never nap | +1.2 | +300 | +0.12 | +0.3 |
| The links poll three eighths of a period before the others | +0.8 | +500 | +0.01 | −2.2 |
| *Standard error* | *1.1* | *400* | *0.09* | *1.5* |

**So longer passes are no way to the target for CPU.** Doubling both beats saves 7 µs, and costs 10 ms at p99. We had expected that small, cold passes inflate every stage, and they hardly do. What is left is paid for each call.

**We kept the first switch** for a pool with several threads, unless the cores are full, since the p99 matters more than the cores. In the eight seconds that had it and the usual beats, the median p99 was 10.8 ms, and in the six without it 15.2. That evidence is thin, and its price is sure.
A pool's only thread is still not woken, since a call waits there only once. The last switch left the median unchanged, so we took its effect on the p99 for noise.

## Not measured

No run shows what the serving loop gains by itself, since other steps arrived with it. We have no usable figure for roles apart, for TLS, TypeScript or SQL, for one hot counter, for 3,000 writes/s, or for an idle node.
The directory's entries and the links' frames still have intervals of their own, which `Cadence` does not set.
