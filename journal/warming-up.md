# Warming a node up

## The problem

A node that had just started took its share of the work with interpreted code, and writes waited for up to 17 s. It also took 17 s to be ready on one core, if its log held 450,000 writes.

All figures here are single runs on four cores of a machine that others kept busy.

## A rehearsal

| Option | What became of it |
|---|---|
| Call a built-in type through the real cluster | Not built. It would store data, load the survivors, and could crash no host |
| Start whole nodes inside the process | Not built. They need a disk, and a node cannot be closed |
| **An edge, two hosts, a shard and a directory in memory, joined by real sockets** | Kept, as `Rehearsal`. A host crashes every 25 rounds of 64 calls |

| On one core, without transactions | Rounds 1-23 | 26-48 | 51-73 | 101-123 | 276-298 |
|---|--:|--:|--:|--:|--:|
| CPU for a call, compiling included, ms | 2.7 | 1.3 | 0.9 | 0.5 | 0.5 |

All 300 rounds took 23 s of CPU, where we had expected five. So a node counts as cold for only 80, which took 7 s on four cores with transactions, and plays the rest while it is idle.
Raft, RocksDB, TLS, tokens, alarms and the application's own code are not rehearsed. We did not measure whether the rehearsal's profiles make warm code slower.

A cold host does not decline objects. After a restart of all nodes, the first to be warm would get them all. It only asks standbys to keep what they have.

Our first rule ended the cold time once the process had used 8 s of CPU for each core. On one core the start alone takes that, so no round was played, and writes at 3,000 a second then waited for 7 to 15 s, as they did with no rehearsal.
That limit now holds only for `/readyz`. Balancers and standbys wait for the rounds. We did not repeat that trial.

## The AOT cache

| On one core | Without | With |
|---|---|---|
| Ready after SIGKILL, with a short log, s | 8.3, 7.7 | 7.0, 6.6 |
| CPU for a whole rehearsal, s | 20.6 | 21.6; 19.2 without the cache's profiles |

It shortens the start, and does nothing for the warming. It fits only one JDK and one copy of the jars, so `tenure aot-cache` makes it where Tenure is installed. The quick compiler alone needed 11.6 s for the rehearsal, but would leave warm code slow for good.

## Bounding the replay

More checkpoints would also shorten the log that a follower can catch up from. But a table resumes from its last flush, so `ReplayBudget` only flushes, by the number of rows in all of a node's tables.
A checkpoint is due after 50,000 entries as well, since a start reads all that follow the last one.

**The gain was not measured by itself.** One node on one core was killed after 450,000 writes, and restarted while 3,000 writes a second went on. It was ready after 15.4 s, and after 14.9 s in a later restart.
So a node that must also catch up under load still misses 10 s. A third of a plain start is the compilers'.

## The way home

A standby now hands its busy objects back first, and has the home host claim each at once, so that it arrives active. That showed that `busy-object-goes-to-a-cold-host` had passed only because its busy object never moved.

| The home host has a fiftieth of a core | Longest wait of the busy object, s | Of another, s |
|---|--:|--:|
| With the rehearsal; the busy object stayed | 0.1 | 4.6 |
| And busy objects first | 18.6 | 17.3 |
| **And a starved host gives its objects up** | 3.3, 2.0 | 3.7, 3.3 |

No warming lets a fiftieth of a core serve that load. `Starvation` notices it from the time that a thread waits for a core. We first meant to watch the host's own loop, but the watchdog moves a starved loop to a new thread about every second.
In the last two runs the busy object's writes stalled while objects were being handed over, and were then answered by the standby again. The starved host acknowledged none.

## What is left

`cold-cluster-keeps-writes-waiting` still fails. Its longest waits were 14.4 and 19.0 s, then 12.5 and 17.9 s with transactions in the rehearsal, and 11.7 s with a longer cold time.
Three nodes share four cores there. For the whole minute of load the optimising compilers take one of those, and the quick ones a fifth of one. A plain write takes 1 to 2 s during the flood, and the long waits are mostly on busy objects and contended transactions.
