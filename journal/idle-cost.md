# What an idle cluster costs

## The problem

An idle `dev` took 20% of a core and 950 MB, and is to take 5% and 600 MB. **Both are still missed.** On the machine used here, which has 32 virtual cores and other work, the old version takes far more: 44% of a core, and 2.4 GiB.
It has more threads there, and every node touches [a reserve](cold-jvms.md) of 512 MiB when there are cores to spare.

## CPU

Three idle nodes woke 4,000 times a second. Even a wake-up that does nothing costs 40 to 130 µs here, and the code that runs is cold and not yet optimised, since it runs only a few times a second. So we removed wake-ups, and moved the rest together.

| What woke | Now |
|---|---|
| Twelve host loops, each on its own thread | They [share a thread](cpu-per-request.md#what-we-kept) on each node |
| Their renewals, which made 40 log entries a second, each synced three times | A tenancy that has been idle for 5 s renews at the same moments as its host's others, so they share an entry |
| Periodic tasks and Raft's heartbeats, each at a phase of its own | All drift onto the multiples of their periods (`TimerCoalescing`), so heartbeats share packets. They get there by firing up to a tenth early, since some time limits are counted in ticks |
| Eighteen lanes, 20 times a second | A lane that has had no call or room for 15 s ticks once a second, and at once when a call comes (`Ticker`) |
| The planner, which looked over the whole map ten times a second | Twice a second, once the map has not changed for 16 s |
| The [stall recorder](../docs/stalls.md), which slowed down only below 5% of a core | Its own probes kept a node above that, and took 8% of a core in all. The threshold is 15% |

The two versions ran side by side, three times, and were measured for 10 s after a minute of idling. Sums are over all four processes.

| | `0476bc1` | `a9491d9` |
|---|---|---|
| CPU, % of a core | 45, 43, 44 | 30, 26, 26 |
| &emsp;of which the compiler | 7, 7, 9 | 7, 7, 7 |
| Wake-ups a second | 4,090, 4,130, 4,190 | 1,880, 1,770, 1,970 |
| Resident memory, MiB | 2,459, 2,480, 2,479 | 1,114, 1,136, 1,132 |

In proportion, that would be about 12% on the machine where the old version took 20%. We could not measure there.

**The first rule for renewals was wrong.** Every tenancy renewed at the next common moment, if half its interval had passed. For one that gets a call now and then, that is earlier than it needs, every time. In `ScaleTest` a store's
batches rose from 91 a second to 102 after the loss of a region, and broke its limit. We first blamed all hosts' renewing at the same moment, and gave each its own, which changed nothing. Now only a tenancy that has long been idle is aligned.

What is left is spread evenly: seven Raft groups with their heartbeats and ticks, the links, the groups' machines, ZGC's director, which wakes 100 times a second in every node, and for the first minutes the compiler. To reach 5% on this machine, idle groups would have to stop their
heartbeats and idle hosts their renewals. Both are how a failure is noticed in time, and how the first call after a pause avoids two more round trips, so we left them.

## Memory

`dev` no longer has its nodes touch a reserve, and its own process is a small JVM with the Serial collector. A node that is started with `./tenure node` keeps its reserve. So the first seconds of a heavy load on a new `dev` are slower than they were on a large machine.

The rest is ZGC's. A node has a few tens of MB of live objects, but 130 to 190 MB of resident heap, and about 180 MB besides.

| Tried | Resident for a node, MB |
|---|---|
| No reserve | 300 to 370 |
| That, a soft limit of 48 MiB, and trimming `malloc` every 5 s | 290, and the three collectors took over four cores. Even straight after a collection about 80 MB counted as used |
| That, with the usual limit, a collection every 5 s, and memory given back after 5 s | 255 to 300. A loaded node would then have to touch its memory again after every dip |
| The Serial collector and only the quick compiler, on a machine with six cores | 150 to 154 |

The last would meet the target. We did not make it `dev`'s default, because the tests and the benchmarks run on `dev`, and would then try another collector than the one in production. It is there for whoever wants it:

```sh
./tenure dev --jvm-option=-XX:-UseZGC --jvm-option=-XX:+UseSerialGC --jvm-option=-XX:TieredStopAtLevel=1
```
