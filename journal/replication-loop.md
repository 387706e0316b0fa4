# One loop for links and Raft, and shared threads for the machines

## The problem

[The Raft core](raft-core.md) first ran on a thread of its own, and each group's machine on another. An entry woke 17 threads, and nearly all of its cost was in waking, in packets, and in code that had left the cache meanwhile.
At the full rate of `peak`, with JRaft, the links took 10.6 µs of a request, the Raft threads 4.4, and the machines' sleeping 1.3.

## What was changed

| Change | Why |
|---|---|
| Raft runs on the links' loop | A message wakes no second thread at either end. All groups' flushes are queued before any link is drained, so they share one write for each connection |
| The machines' loops share a pool of threads | One wake-up serves all groups. A machine that is 5 ms in one task is left alone with its thread, which the next message or flush of any group notices |
| A follower's machine is woken on a beat of 67 ms that all groups share, or at 1 MiB | It was woken every 40 ms for each group, and for every heartbeat. The rule has left the core, since it is about threads |
| A follower's burst gives way every 0.2 ms | It now shares a thread with leaders, whose commits somebody waits for |
| An entry is encoded once, with its stamp, into the array that the log and the links then use | It was copied twice. The one copy gathers several hosts' batches, since the machine wants one array |
| The farther follower's syncs may wait as long as its appends | They then ride with other groups' syncs. A commit can now lose 50 ms instead of 25 when the nearer follower fails |
| Calls and replies for a distant peer leave once a millisecond, and not every quarter or half | Fewer packets and wake-ups. They leave late in the beat, after the serving loops' passes |
| The reused buffer of a socket's thread has 64 KiB, and not 8 | Appends were read and written in cold memory from the pool |
| The header of incarnations is encoded once, and compared as bytes | It was three nested messages in every call and reply |

## What it gains

At the full rate, with the first five changes, the links' thread took 12.5 µs of a request, against 15.0 for the links and Raft with JRaft. Both are single profiles, and others changed the calls on the links in between.
At a quarter of the rate, the last four changes took it from 19.2 to 17.2 µs in 120, while the serving loops had 64.5 and 63.1. Those too are single profiles, of trees that differ in other ways.

The changes were not timed one by one. The machine was shared with other work throughout, and its totals wandered by more than most of them gain.

## What was tried or considered, and dropped

**Letting the second follower wait when there is no distance.** A commit needs one follower, so the other could get its entries in bunches, as a distant one does. The interval changed every second within one run, with six windows for each, on three busy cores:

| Interval | One client: writes/s; µs of CPU for each | Sixteen: the same |
|---|---|---|
| none | 849; 1,372 | 4,953; 360 |
| 2 ms | 945; 1,204 | 4,941; 389 |
| 4 ms | 932; 1,198 | 5,004; 355 |
| 10 ms | 835; 1,314 | 5,084; 327 |

That is within the noise, and a stall of the first follower would then cost the interval. So without distance no commit waits for any timer.

**Putting the whole loop on the serving loops' beat** was not built. A commit passes the loop six times, and each would wait for the beat. The estimate is 3 ms more for every write, to save 4 µs.

**Acknowledgements on the connection of the appends** were not built. They would share a packet only if both were due in one pass, which takes that beat, and on a full link they would wait behind the other direction's entries.

## What is left

- The links' thread misses its budget of about 6 µs. Half of it is the kernel's, for packets and wake-ups, whose number follows the beats and not the load.
- Under `--rtt`, a link holds each frame back with a timer. That wakes the sender once more than a real distance would, so the benchmark overstates this thread.
- A follower copies each append once, out of the socket's buffer. That is 0.5 kB of garbage for a request of `peak`, on two followers.
- A quiet group still sends five heartbeats and takes four ticks a second. They coincide with the other groups', and so share wake-ups and packets.
