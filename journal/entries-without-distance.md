# Cheaper entries where the replicas are near

## The problem

With no distance and all servers on four cores, 16 clients got 0.7 of etcd's writes, and should get as many. The log, the links and Raft took 57% of the CPU. **Nothing that we tried here was kept.**

## Where an entry's CPU goes

In a profile of that load, the log's threads took 19% of the CPU, the links 13%, the shards' loops 10%, Raft's loops 10% and applying 8%. Syncs were about a tenth of all, and the rest had no peak. An entry held only a few writes.
So there have to be fewer entries, or fewer replicas have to handle each one promptly.

A commit index already travels with the next append, and has no round of its own. A node is the leader of one of the three shards, so its links have little of other groups to put into the same packet.

## The options

We switched these in shuffled windows of 1.2 s within one warm cluster (`f7c14a77`). There were six windows each, with 16 clients. The machine was so busy that a write took twice its usual CPU, and the client shared the four cores. That is one run.

| | Median writes/s | CPU for a write, µs |
|---|--:|--:|
| As it is | 1,890 | 1,580 |
| The log overwrites zeros that were written ahead | 1,906 | 1,595 |
| That, and one follower's appends are joined for 10 ms | 2,155 | 1,354 |
| An entry leaves when the one before it has been applied, and hosts hardly wait | 2,216 | 1,407 |
| That, and one follower's appends are joined | 2,364 | 1,288 |
| All three, with hosts on their usual beat | 2,433 | 1,281 |
| No syncs at all, as a bound on any better log | 3,376 | 1,039 |

**Overwriting gained nothing,** for one client either. This file system is ext4 without a journal, and one with a journal may differ. So the log still appends, and `torture` can still cut the power by a file's synced length.

We built the other two properly. In `6575cebb` a small entry waits for the one before it, where commits take under 4 ms. In `bf7d72b0` the second of two equally near followers gets its appends each 25 ms, unless an entry has not committed after 5 to 10 ms.

Then we ran `bench/peers/run` on a quiet machine, three times for each commit, in turn. The warm-up lasted only 22 s, and `peak` used 25 other cores and the same disk meanwhile, so Tenure's figures are lower than usual. The newer commit also has [sorted runs](sorted-runs.md).

| Writes/s | `7c84f733` | `bc0e4382` | etcd, in all six runs |
|---|---|---|---|
| 1,024 clients | 27,466; 29,564; 34,075 | 33,400; 32,360; 34,257 | 33,526 to 44,266 |
| 16 clients | 3,545; 3,705; 4,143 | 3,629; 4,100; 4,083 | 6,411 to 7,072 |
| One client | 513; 586; 627 | 610; 575; 638 | 948 to 1,128 |

**The gain of a quarter was gone.** There 16 clients left one of the four cores idle, so they were limited by the time that a write takes to pass its dozen threads, and not by CPU. Both changes also have a price: a dropped entry delays the next by up to 40 ms, and a
follower's hiccup reaches the commit. We took them back in `67579242`.

## What is left

We did not build one log for all of a node's groups. It would replace nine streams of syncs with three, and the last row of the first table bounds its gain. But each replica's log is salvaged, set aside and lent by itself, and all of that would change.
