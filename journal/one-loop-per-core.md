# One loop for each core, and fewer wake-ups

## The problem

Edges' and hosts' threads take over half of the CPU of `peak`, and a call passes between them twice. At 70,000 requests/s the three nodes woke 85,000 times a second, and those threads made 46,000 of that.
Putting the same code on fewer threads had [gained nothing](cpu-per-request.md#what-failed), so this time we also removed the work between the roles.

**The single loop lost.** What we kept is that a lane which is about to poll is not woken, and that local messages travel in parcels.

All runs but the last table's are `peak --scale 0.7` with fewer objects and none dormant, with the servers on 24 cores of a machine of their own. None was at the full rate.

## The single loop (`90f15b1c`)

A node with eight cores had six threads. Each ran a Netty event loop, an edge's lane, and a host's loop with its tenancies and batches.

- A WebSocket was handed to the loop of its object before its handshake, so its calls, replies and events stayed on one thread. An HTTP connection calls any object, so only a sixth of its calls did.
- Messages within a thread were not counted against any limit. Those between threads went in parcels, and did not wake a loop that would poll within 0.4 ms.
- The event loop had no thread of its own, so the watchdog could still leave the thread to a slow turn and move everything else to a new one.

| Three runs each in turn, 100,000 objects, 16 s | Roles on their own threads (`306e0243`) | The single loop |
|---|---|---|
| CPU for a request, µs | 209; 181; 202 | 191; 195; 177 |
| &emsp;of which edges and hosts | 127; 121; 131 | 121; 125; 116 |
| &emsp;that, divided by the generator's cores, which follow the machine's speed | 26.7; 27.6; 27.1 | 26.2; 26.1; 26.3 |
| Wake-ups a second, thousands | 87; 82; 87 | 67; 66; 69 |
| Warm write above the floor, p50, ms | 6.3; 7.1; 6.3 | 7.9; 8.1; 7.3 |
| &emsp;p99 | 15.1; 12.3; 14.1 | 15.4; 15.3; 12.9 |

So it saved about 4 µs, or 2 to 3%. The median rose, probably because six tenancies fill their batches less, and so keep a shard on its slower beat.
A slow turn would also have held up its loop's sockets until the watchdog came, and a flood of requests would have shared a thread with the renewals. That is too much for 4 µs.

We did not time it on counters or beside etcd. With the roles apart it was never used, since such a process has nothing to join.

**A wrong guess: that changing threads is what costs.** It is the waking, and the six loops still woke each other 30,000 times a second.

## Which wake-ups are worth their price (`bdd3c6db`)

We went back to separate threads, and gave them seven switches. Each second all were drawn at random, and `bench/trial` of that commit fitted each one's effect by least squares.
That is six runs with 40,000 objects and 120 seconds in all. Other tenants took much of the machine in three of them.

| Switch | CPU, µs a request | Wake-ups a second | Write p50, ms | p99 of a second |
|---|--:|--:|--:|--:|
| **Nothing wakes a lane that naps** | **−11.4** | −8,500 | +0.35 | −1.2 |
| Lanes poll each 2 ms instead of each 1 | −8.0 | −3,400 | +0.64 | +0.9 |
| Hosts wake on a beat of their own, run what has come, and then send the batch | −3.4 | −4,900 | +0.12 | +0.5 |
| Calls for distant nodes leave each 1 ms | −2.5 | −300 | −0.42 | −1.0 |
| An entry waits 0.3 ms for other hosts instead of 1.2 | −0.6 | 0 | +0.28 | −0.6 |
| Lanes poll three quarters of a period before the beat, not three eighths | +1.6 | +700 | −0.06 | +1.0 |
| Batches leave each 2 ms instead of each 4 | +9.5 | +11,100 | −2.10 | −1.9 |
| *Standard error* | *1.0* | *800* | *0.26* | *0.9* |

The first is by far the best trade, and we kept it (`PollCoalescer`). A lane now writes its answers in the pass in which it reads.
Its figure is a mean over naps of 1 and 2 ms, so with today's 1 ms it is probably somewhat less. As kept, an answer waits for 1 ms at most, and not at all if calls take under 8 ms, so that clients without distance lose nothing.
That form was timed only together with the other changes, below.

Polling each 2 ms also saves much, but reads would pay for it twice, and the write's p99 is still above its target. The hosts' beat would need a rule for light loads, for 3 µs. The links' beat was too near the noise.

**Two more wrong guesses.** We thought that polls often missed the batch, and that standbys' renewals kept entries waiting. Neither cure moved the wait.
So the timers are not out of phase at this load: a shorter wait simply costs CPU, about 4.5 µs for each millisecond. We did not repeat this for counters at 20,000/s.

## Parcels

Each local call, reply and event used to be sized as if it were to be encoded, and then wrote to four words that the receiver's core writes too. Now those of one pass share a `Parcel` for each mailbox, and are weighed by their payloads.
Both sides of every comparison above had parcels, so what they gain by themselves was not measured.

## The collector

A node collected its young objects every 6 to 9 s, which took 0.1 to 1 s and 2 to 3 µs a request. In the first table's runs, the p99 of single measured seconds lay between 10 and 24 ms. We left its pacing alone.

## All together, under a changing load

This is `peak-changing --scale 0.5` with the edges apart, 15,000 objects and one surge, for 14 s after 12, three runs each in turn. The newer commit also has [the JVM's options](light-loads.md).
Other tenants disturbed the first run of each, and the older commit's more.

| | `bbd268eb` | `fa521f89` |
|---|---|---|
| CPU for a request, µs | 349; 314; 303 | 300; 274; 283 |
| Warm write above the floor, p50, ms | 12.6; 7.8; 7.3 | 8.3; 7.5; 7.8 |
| &emsp;p99 of the worst ten seconds | 33.5; 15.5; 14.9 | 19.6; 14.4; 15.0 |
| &emsp;the longest | 71; 58; 51 | 52; 62; 45 |

Neither had the stalls of a second that a rising load once caused, but these runs are short and at half the rate.
