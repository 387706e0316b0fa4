# One serving loop, and one rule for company

## The problem

A request of `peak` paid 17 µs for sleeping, waking and polling over a dozen threads on each node. Lanes, hosts' loops and the other loops had three kinds of thread, with two rules for using more of them. Five mechanisms decided how long work waits for company,
and without distance their timers were most of a write's wait.

[An earlier single loop](one-loop-per-core.md) lost, because it had six of them on a node whatever the load.

## Loops and their threads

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

Where commits take under 5 ms, that patience allows no beat at all. A batch then leaves at the end of each pass, and an entry waits only while two others are on their way. The slower beat for a strained shard is gone, since full cores now double the company.

**What failed.** At first a stream that was too thin to fill a beat had none. But lone commits come in bursts too, and while 200 simulated nodes formed a cluster, a store's busiest second rose from 745 packets to 1,015. A beat costs a lone commit nothing, so it stays.
