# Big rooms

## The problem

One instance has to carry 50,000 sockets: their events, their joins, the reads that come with those, and their cursors.
The owner's work must not grow with them, and no promise may be bent to get there.

The figures are from `./tenure bench room`: three regions 30, 80 and 150 ms apart, 20 posts a second, and a read of the
history with each join. Cluster and clients had 16 cores, which other work kept several times oversubscribed. So
**counts and bytes here can be trusted, and times only roughly**.

## Reads that come with joins

| | Price |
|---|---|
| Cache the answer at the edge until the next event | wrong: a write need not emit, and an event may still be on its way |
| Give a newcomer the answer of an identical read that is already out | wrong: that read may have run before a write which the newcomer knows of |
| Send reads every 5 ms, one for each kind | a lone client that reads in a loop gets 200 answers a second |
| **Gather newcomers only while an identical read is out, for at most 5 ms, and send one more** | a crowd waits up to 5 ms |

With 50,000 joins in 20 s, 43,328 of the 50,000 history reads rode on another's call. A socket's next call, even another
read, sends its gathering read first, or it could be overtaken.

We planted the second option, and 200 simulated seeds did not notice. Their clients hardly ever read just after writing while an
identical read was out. Now some do exactly that, and the bug is caught.

## An idle socket's memory

We suspected leftover HTTP handlers. But the heap held only 3 KiB for a socket; the rest was direct memory. Each socket
gathered its frames in a buffer of its own until it was flushed. After a failover all of them catch up at once, and the
allocator keeps what such a burst needed. Now a socket holds references to the shared frames, and they are copied as it is
flushed, into a buffer that is usually free again before the next socket's turn.

| After the owner was killed | Live heap | Direct |
|---|---|---|
| Copied when written, 18,000 sockets | 3.1 KiB | 15.7 KiB |
| **Copied when flushed**, 18,000 sockets | 2.9 KiB | 0.9 KiB |
| The same, 50,000 sockets | 2.9 KiB | 0.7 KiB |

That leaves out the kernel's share, and garbage: the resident set still grew by 65 to 107 KiB for each socket, with a heap that
had no reason to stay small.

## Where the time goes

At a million deliveries a second, 68% of an edge's samples are in `send`, half of that in loopback's receiving side. Going round
the room takes 4%. So only fewer writes can help, and a lane that falls behind makes fewer by itself: a socket that still waits
for its flush sends the next event in the same write.

The quietest run, with a load average of about 40 on the machine's 32 cores, had all 50,000 joined in 20.5 s, and deliveries within 175 ms of the floor
at p99. With twice that load or more, p99 was 500 to 860 ms.

A room is flushed in slices, and what others write meanwhile goes ahead of the rest. The next slice is *scheduled*, with no delay,
since Netty runs plain tasks one after another without polling its sockets.

When an edge dies, its 8,334 clients come to its neighbour within a second, and the machine's listen queues overflowed about 1,500
times. That may be why they were all back in 3.1 s in one run and 10.1 s in another. Accepting 512 connections in a pass
instead of Netty's 16 did not stop the overflows, so we left it.

## A room's pace, end to end

`PaceTest` simulates writers at one edge, and at another a crowd that can take 50 events a second. Its first runs showed that the
pace held only on average. One slow turn made a quiet window, the lane took that for the end of the rush and lifted its limit, and
the calls behind that turn came all at once. We made it three quiet windows, and a lane that is far behind asks for half.

| Three seeds, 40 s | Most events behind, once the first backlog had cleared |
|---|---|
| Lifted after one quiet window | 150, 87, 94 |
| After three | 49, 35, 16 |

The first backlog, before the lane has noticed, reached 390 events either way. The test's three seeds passed,
but of 40 one ended 343 events behind. Looking every second, and not only at the end, showed it in eight. A trace gave two causes:

- A run of slow commits makes three quiet windows too. Now a limit is lifted only when the lane has not been crowded for 10 s.
- The lane then took up to 4 s to notice. Its pressure was measured by its tick, and the tick waited behind the same events. Now a room that
  asks for the pressure also counts how late the tick is.

| 120 s, looking each second | Most behind in the first 30 s | Later | Seeds over 100 later |
|---|---|---|---|
| Three quiet windows | 766 | 467 | 8 of 40 |
| Lifted after 5 s of quiet | 1,010 | 408 | 2 of 80 |
| Three quiet windows, and a late tick counts | 204 | 129 | 5 of 40 |
| **Lifted after 10 s without crowding, and a late tick counts** | 204 | 50 | 0 of 40 |

The test now runs all 40, and looks every second. Its check of the recovery compared two stretches of 10 s, and two seeds failed it with no limit in
force: the simulated commits alone move a second's rate between 50 and 300. It now compares stretches of 30 s, and wants the first 10 s well above the crowd's pace.

## Presence

Everybody's cursor to everybody is 2.5 billion deliveries for each move of a 50,000-client room.

| | Price |
|---|---|
| Events that are not stored | that square, and a late joiner knows of nobody |
| Deltas to each socket | a slow socket cannot skip one, and each failover needs a repair |
| **Whole views of a bounded sample** | more bytes in a small room, and a big one shows only its latest movers |

A lane reports its count and its latest movers, always whole. So a new owner needs no history, and a slow socket can skip to the
latest. The pause between views grows with viewers times bytes, which holds a room of any size to one budget. Its figures, 32 MB/s and 10 to
100 peers, are choices, not measurements: presence in a huge room has run only in the simulation.

Later we measured a room of 200 in which one cursor moves: 28.5 MB/s. The objections to deltas fall away if they are made at the last step. A lane compares each view with the one before, once for all its viewers,
and a socket that has skipped a view gets a whole one. The owner and the failovers are as they were. The same room now takes 1.8 MB/s, with the same 19 views a second, and its edge 0.12 cores instead of 0.18 (one run, with TLS).
A viewer asks for this with a frame, after the hello has offered it, because an older edge refuses any new value of `?presence`.

The hook needs every id, so lanes send those only for a type that has one, and as deltas. Lanes are known by their address, not their
subscription, so that subscribing again is no leave.

An owner and its last socket can die together, and then nobody is left to report a leave. Hence each activation begins by telling the hook
to forget everybody, even if no socket is there. It costs such types one more turn for each activation.

## Bystanders in a flush

The first 64 sockets that were written to in a pass were flushed first, and all others queued behind the crowd. So a bystander's answer that came in the same pass as a big room's event waited for thousands of system calls.
Now an answer, or an event of a small room, passes that queue. `FlusherTest` shows the order. One run of each version, with 3,000 of a room's sockets on the bystanders' lane and all four cores full, proved little:
their p99 above the floor fell from 132 to 61 ms, but their median rose from 13 to 17, and the second run happened to have a quarter more posts. It has not been measured with 50,000 sockets.

## Bystanders while a crowd joins

One answer of the owner serves all who joined during its round trip, and the lane upgraded all their connections in that one task. Now they enter 16 at a time, or for a fifth of a busy loop's time (`Entrance`).
`BigRoomTest` seats a crowd that takes two simulated seconds, while another object's calls must each take under 0.3 s. A pass over a room also no longer copies its seats, unless one has come or gone.

## A quiet room

Releasing the lease too would free a little more, but the next write would have to find the subscribers, so they would have to be stored, or
every edge asked. The room keeps its lease and subscriptions, and drops its instance and state.

## Found on the way

Drawing an id for each socket shifted the simulation's random numbers, and one seed then broke P5 with no presence in it. An edge read the
wall clock once, at its start. If that was a day behind, the keys that the edge made stayed a day old after the clock was corrected, until a
shard refused one; and a call that had already been resent could not take a new key. Keys now follow whichever clock is later.

## Gathering

At 300 sites a room of 50,000 has 167 sockets at each. With 20 posts a second that is 3,300 socket writes, beside the 2,700 of a site's ordinary load, on machines whose first limit is packets.

| Rule | Price |
|---|---|
| A fixed pause for each big room | an idle machine delays events for nothing |
| A fixed budget of writes, less those of small rooms | no one figure suits both a lone core and a large machine |
| Go by how late the lane is, as `RoomPace` does | the cost is outside the process, so the lane is not late |
| **A budget that follows how busy the cores are** (`CrowdWrites`) | a room of a few hundred also waits up to 160 ms on a busy machine |

In `BigRoomTest` 100 posts at 20 a second reach a socket in about 31 writes, and a lone event does not wait. The figures of the budget are choices. It has not been measured with real sockets.
