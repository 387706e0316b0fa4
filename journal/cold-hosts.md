# Cold hosts on small nodes

## The problem

The crossed command of the check from outside had owed waits of up to 19 s, in `grow:303`, `rolling:309` and `last-copy:310`. A region has two cores there, and in the first two faults two nodes share them.

## Where the time went

A temporary patch logged, for each call that took over 3 s, what its object had waited for. It also added up each host loop's time, and a script sampled every thread's CPU. The machine's other cores were busy, so all figures are single, noisy runs.

| A host's loop in the crossed run | Turns a second | Its part of a core | A pass, s |
|---|--:|--:|--:|
| Warm, on cores of its own | 600 | 0.3 | 0.1 to 0.2 |
| A minute old, beside a node that is starting | 50 to 150 | 0.1 to 0.15 | 1 to 4 |
| In its first 500 turns, on full cores | 10 to 40 | 0.05 to 0.1 | 1 to 3 |

A region's load is about 150 turns a second. The long waits had six causes.

- **The optimising compiler took 25 to 45% of a node,** still after minutes. It has a whole thread however few the cores are, and it compiled 5,400 methods, hardly any of them twice.
- **A lost region's objects all went to the full region,** while the other survivor had most of a core idle. The map counts the cores that nodes declare. It corrects that by their idle time, but took a load of under 500 calls a second for none.
- **A host that had run no turn got half of them,** beside a neighbour that was ten times as quick. A restarted host likewise got all its objects at once, when a deploy made their standby release them, or when the next node of a rolling restart stopped.
- **Each step of a call waited for a whole pass.** A socket needs a join and then its call, and a transaction several messages. So these took 13 s where plain calls took 9, and transactions that timed out were retried, which kept one cluster behind for 40 s without any fault.
- **After a long outage, one host got all three regions' backlog.** The hosts beside the new leader reached it a round trip sooner than the others, which had just been shunned for 3 s.
- **[A room's calls never recovered](bugs/room-never-recovers-from-a-long-outage.md)** from an outage of over ten seconds.

Our first guesses were wrong. The shared threads kept a host's loop waiting for only a sixth of its time, and no move or transfer held an object for long.

## What we changed

| Change | What it gains by itself |
|---|---|
| With at most four cores, the optimising compiler has niceness 10 again | A minute-old host beside a starting one served 200 to 400 turns a second, against 100 to 200. Larger nodes keep the usual priority, which [they need](failover-at-full-size.md#what-failed) |
| A cold host lets 8 objects wait, and one more for each ten turns that it has run (`SlowStart`). It declines the rest, if it is a standby or others still run its objects | `grow:303` took 8.3 s, against 22.0 and 16.2 with the compiler's change alone. Two later runs took 13.3 and 19.9 s, since the neighbour was then full too |
| A host's CPU counts as its calls' load from 100 calls a second, and in part below that (`CrewRoom`) | The idle survivor got a part of the lost objects, and `grow:303` took 7.8 s |
| `/readyz` waits until a standby serves under a tenth of the calls that it took over, within bounds of 10 and 100 a second. That was always 100. It counts from the end of the catching up | `rolling:309` stops the next node only once the last has run its own load. By itself that did not shorten the longest wait |
| A row of turns takes a break for the loop's other tasks every 100 ms (`Rows`) | In `RowsTest` they wait under 250 ms for a row of 2 s. It was not timed by itself on real nodes |
| For 2 s after a shard's outage, edges wait for the host that is first in line, and ask it again every 300 ms (`Candidates`) | In `OutageEndsTest` a shard's own host takes over nine tenths of its backlog in all eight seeds, against five before. If that host is up but cut from the shard, the objects wait up to 2 s longer |
| The stall recorder may use 2% of a core (`Allowance`) | It had taken 6 to 15% of each node that was starting on full cores |
| A leader does not hand over to a replica nearer home whose errands are far slower than its own | Not timed. Restarted nodes had taken their leads, and handed them back as too slow within two seconds |

## What we did not build

| Option | Why not |
|---|---|
| Every cold host declines, at home too | All hosts of a new cluster are cold, and would scatter its objects over the regions |
| A late host's intake admits fewer calls, so that rows stay short | Sockets' calls do not pass the intake. The backlog would also stand where it counts as overload, and be refused by luck |
| Edges only shun hosts for less time after an outage | Tried. The backlog leaves within a round trip, so a standby still got all of it in four of eight seeds |
| The rehearsal runs at a low priority | Threads inherit that, and it may be the first to start one of the JDK's shared pools |

## The rehearsal's `EOFException`

Each of the three failures came over 130 s after its node's start. The rehearsal pauses while real calls need the cores, and its edge gives a WebSocket up after 75 to 100 s of silence. We did not reproduce that. A pause of 15 s now ends the rehearsal, which also frees its threads.

## What is left

The crossed command [still breaks promises 8 and 31](outside-runs.md#the-crossed-command-at-fff64627), with three writes of up to 10.6 s and four alarms of up to 12.1 s.
After a failover, a slow standby's claims of new names took 5 to 9.5 s in three runs. We did not trace why.
A node that starts on full cores spends about a quarter of its CPU on the rehearsal, even while its neighbour's calls wait, and a tenth on collecting a heap that is still growing.
Each deploy costs a host three to five Node processes, at 170 ms of CPU each before their first turn.
