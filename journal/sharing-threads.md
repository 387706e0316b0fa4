# Any awake thread runs any ready loop

## The problem

At the full rate of `peak`, a request spent 14 of its 95 µs on sleeping, waking and polling. Each loop had [a place on one thread](one-serving-loop.md#loops-and-their-threads), so a write woke a thread at nearly every hop: lane, host, machine, links, and the same way back.
Placing did not settle either. A lane took 37% of a thread and a host's loop 22%, which pack badly, and on a noisy machine one node moved its loops 79 times in a run and ended on seven threads.
The threads that had ended meanwhile were the 15 µs that the threads' counters lacked. We had blamed the machines' threads for all of that, and it was mostly the serving ones.

## What is built

A loop belongs to no thread. When it has work it joins a queue, and whichever thread is awake gives it a turn. A node at the full rate keeps two and a half cores busy, so nearly always one is awake, and a hop wakes nobody.

| Rule | Why |
|---|---|
| A further thread is called once a loop has waited 0.6 ms, or 0.15 ms while that is rare | Each further thread makes all turns smaller and colder |
| The links and the groups' machines go first, while their turns stay under 0.5 ms | A write passes them eight times |
| Busy sockets are polled by a timer of their loop. Quiet ones are armed, once, in an epoll that watches all loops' epolls | Nothing moves when a loop changes threads, and two threads never hear of the same socket |
| Only the last thread to rest wakes for timers | The others would wake for work that an awake thread does anyway |
| A `Lookout` calls a thread when work has been left for 2 ms. It looks each millisecond after that has happened, and calms down to one look in 32 ms | It replaces three rules: for slow turns, for blocked machines, and for saturated threads |

**Raft now shares its threads with users' code.** That code can keep only the thread that it runs on, and there may be as many threads as loops. So it delays the links by 34 ms at most the first time, and by about 3 ms afterwards.
An election takes over a second of silence. Between turns a thread also refuses interrupts, since a late one from a user's time-out would close a replica's file.

Without epoll, each loop with sockets has a pool of its own, and waits in its own selector.

## What it gained

These are three runs each in turn, on a machine of their own, of `peak` for 20 s. The first pair lost about 15% and 7% of its cores to the hypervisor, and the second run of b53dbe36 was disturbed outside its measured time.

| | b53dbe36 | With the shared pool (8a64d5bc) |
|---|---|---|
| CPU for a request, µs | 117; 105; 103 | 103; 88; 89 |
| Context switches for a request | 0.20; 0.45; 0.47 | 0.17; 0.19; 0.19 |
| Warm write above the floor, p50, ms | 17; 4.9; 4.6 | 9.8; 6.0; 6.0 |
| The same, p99 | 122; 16.8; 12.0 | 44; 15.9; 15.2 |
| 3,000 writes/s on a cold cluster: CPU, µs | 855; 724; 779 | 708; 654; 654 |
| The same, p99 above the floor, ms | 8.4; 5.1; 5.2 | 7.9; 5.7; 7.9 |

**It is a trade: 15 µs for 1.3 ms.** A loop waits 0.1 to 0.4 ms for its turn, where it used to wait for a wake-up. Calling help sooner while that is rare came afterwards, for the last row, and was not timed by itself.

## The switches

Each was drawn anew every second during one run at the full rate, and fitted by least squares. Other work disturbed both runs, and the standard errors are about 1.5 µs and 0.2 ms.

| Switch | CPU, µs | Write p50, ms |
|---|--:|--:|
| Help after 0.7 ms instead of 0.2 | −10.3 | +0.7 |
| Help after 1.3 ms instead of 0.65 | −4.9 | +1.1 |
| One queue, in which the links and machines wait like the rest | −4.1 | +1.9 |
| Batches every 1 ms instead of every 2 | +1.7; +3.3 | −0.6; −0.3 |
| A thread prefers the loops that it ran last | −1.1 | 0 |
| A resting thread wakes on the beat, although others are awake | −0.3 | +0.1 |
| Timers do not wait for a poll that is 0.3 ms away | +1.4 | −0.1 |
| The links poll every 0.25 ms; the lanes every 2 | −0.4; +0.4 | 0; +0.1 |

So below the chosen point a millisecond costs about 14 µs, and above it a millisecond buys only 2 to 4.

**A wrong guess: that the wake-up itself is the cost.** Each that the first switch saved was worth 200 µs, four times a sleep and a wake. A trace shows 18,000 turns a second on a node, of 130 µs for a lane and about five calls each.
More threads make more and smaller turns, and each turn begins on a cold cache. Fewer loops would therefore gain too: with two lanes and one host's loop in place of four and three, the old placing took about 10 µs less, in single disturbed runs. We kept the numbers, since they bound what a node can do at once.

In the same manner, one node of three had the compiler's usual inlining, and another had Shenandoah with huge pages. Neither differed from the third by more than the nodes differ anyway.

**One bug came with it.** A thread read the clock before it took a loop, so a loop's time could go back. A meter refused the negative wait.

## Edges by themselves

At first an edge's links kept only their own beat, so each answer from a host woke a thread. An edge with 8,300 calls a second then took about 0.78 cores in place of 0.65. Its links are now polled with its clients' sockets, as they were before the pool. That change was not timed by itself.

## What stands in the way

At the full rate the serving threads take 69 to 77 of a request's 85 to 91 µs. About 24 are the kernel's `send` and `recv`, of which 5 wake the generator's threads. The rest is flat: [the host](waiting-for-memory.md) and [the stores](store-costs.md) each missed their goal by much, and no method of the edge has over 0.8 µs.
Doubling both beats once saved 7 µs, so all turns together have a fixed cost of about 14. Only fewer loops in use would lower that without a longer wait. A socket cannot change its lane, nor an object its loop, so that needs a design of its own.
