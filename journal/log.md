# What a log entry costs

## The problem

A Raft entry cost 1.3 to 1.7 ms of CPU over its three replicas, before it was applied. It woke some thirty threads, and a wake-up
costs 15 to 40 µs on these machines. With tables being flushed and compacted, the p99 of a commit was 35 ms above the floor.

Unless said otherwise, the figures come from three nodes in one JVM on five cores, with the real transport and one shared disk
(ext4 without a journal, on a virtual device), 30, 80 and 150 ms apart. Six groups take 250 entries a second each, in an open loop,
and their machines do nothing. CPU is read from `/proc` by thread, and includes the driver's timer. Other work shared the disk, and CPU
figures vary by about 15% from run to run.

| µs of CPU for an entry, all three replicas | 2 KB | of which links | 16 KB |
|---|---|---|---|
| RocksDB log (`b5cadc4`) | 1,266 | 343 | 1,663 |
| Plain files, and no CRC-64 | 1,061 | 321 | 1,206 |
| Append and send on the proposer's thread | 1,002 | 326 | 1,183 |
| Use the slack | 660 | 209 | 863 |
| At the end, with followers applying in bunches | 690 | 216 | 738 |

One run each. We hoped for 300 to 400 µs. Without the links it is 470, and half of that is the log's threads, mostly in `fdatasync`.

## Plain files

We expected most of a sync's cost to be the file's growing, and planned recycled files. A C program said otherwise. Nine threads
each wrote and synced 500 times, 3.5 ms apart; sleeping alone took 19 to 29 µs.

| µs of CPU for a write and its sync | 2 KB | 30 KB |
|---|---|---|
| Append | 138 | 164 |
| Into `fallocate`d space | 130 | 144 |
| Overwrite | 118 | 108 |
| Overwrite, `O_DSYNC` | 128 | 130 |
| Overwrite, `O_DIRECT` | 115 | 132 |
| Overwrite, both | 123 | 130 |

Recycling would save 20 to 55 µs a sync. It would also leave old records behind the new ones, and `torture` could no longer tell
from a file's length what had been synced. So the log only appends. A file system with a journal may favour recycling more; we had
none to measure. RocksDB with recycled files could at best gain the same, and would still write each byte again, so we did not
build it. We had already left JRaft's own store over [how it fails](engine.md).

The log is files of up to 16 MiB, each a row of records with a CRC-32C. Files come and go only at the two ends, each step synced,
so only the newest can be torn. It is cut back to its last sound record, which makes an old disk, and the
[gate](old-and-empty-disks.md) handles that. A bad record in any other file is damage, and the replica is rebuilt. The price is that
a start reads the whole log, up to about twice `--checkpoint-bytes` a group.

JRaft's CRC-64 goes a byte at a time, and ran five times for each entry. It is off. Each request now carries a CRC-32C, so an
entry that is damaged between nodes is still refused.

## Fewer wake-ups

Proposing woke JRaft's queue of proposals, which woke a pool thread for each follower. Now the proposer does all three jobs
(`Chores`). That saved less than we expected, 25 to 60 µs.

The large gain came from asking who is waited for. A commit needs the nearest follower and one more disk. The leader's own disk has
a whole round trip to spare, and the far follower has the difference between two. So (`Slack`):

- The leader syncs at most three times a round trip.
- Appends to the far follower are joined into one message every 25 ms at most (`Appends`). If it ever gets ahead of the near one,
  that stops at once. When the near one fails, a few commits lose up to 25 ms.
- A follower applies every 40 ms rather than at each entry, which took the applying threads from 2.1 wake-ups an entry to 1.2.

The median commit did not move: 1.1 ms above the floor before, 1.0 after.

With no distance between the nodes there is no slack, and an entry costs 870 to 1,170 µs. We tried making one follower wait 12 ms
all the same (`f9770ad`). In two pairs of runs CPU fell from 1,171 and 975 µs to 891 and 883, but p99 went from 3.0 and 2.3 ms to
106 and 3.1. The 106 may have been a neighbour's doing. Still, a second prompt follower hides the first one's hiccups, so we kept it.

We did not share one sync among a node's groups. A node is the near follower of only a few busy groups, their entries come 4 ms
apart, and a sync takes 0.4 ms, so they would have to wait for each other. Nor did we remove the remaining copies of an entry:
under a `peak` of 15,000 requests a second, encoding records was under 1% of the profile.

## The tail

**Deleting a file stalls every sync on the disk.** This file system is mounted with `discard`. While four threads synced every
2 ms, we deleted files, eight of each size:

| Deleted | nothing | 1 MiB | 4 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|---|
| Slowest sync meanwhile, median | 0.7 ms | 0.9 | 2.1 | 5.0 | 17 |

Old log files, old checkpoints and compacted tables were all deleted whole. Now they are cut down 1 MiB at a time, by `Shredder`
and by RocksDB's own means.

**Replicas checkpointed in step**, since they count the same bytes, and so they flushed and compacted in step too. Each now starts
at its own point of the cycle. That matters most where they share a machine, as under `./tenure dev`.

Three groups, 24 MB of entries a second in all, written to the tables as random rows of 1 KB; two runs of 45 s:

| ms above the floor | p99 | p99.9 |
|---|---|---|
| RocksDB log (one run) | 34.5 | 60.5 |
| Plain files | 39.7, 37.6 | 72.6, 77.5 |
| Gentle deletion (and the changes to followers) | 10.8, 7.6 | 31.3, 13.1 |
| Staggered checkpoints | 4.6, 6.1 | 8.1, 9.2 |

Anything else that deletes on the same disk still shows. One later run without tables had a p99 of 28 ms in one phase and 2.5 in the next.

## A slow disk

With 5 ms added to each sync, an entry waited for the sync before its own. Now, once a sync takes 2 ms, a follower runs up to four
at once, and holds its acknowledgement until all up to its own have ended (`Syncs`). A leader never does, because JRaft counts its
copy as soon as the write returns.

| Two runs each | p50 above the floor | p99 | CPU |
|---|---|---|---|
| One sync at a time | 8.8, 9.0 ms | 11.7, 12.4 | 523, 594 µs |
| Overlapping | 6.1, 6.1 ms | 8.1, 7.1 | 748, 778 µs |

The delay was a sleep, which overlaps perfectly. A disk that takes its flushes one by one will gain less, or nothing.

## Leaders that stepped down under load

We gave all three nodes one core, and four times the entries that it could take. Leaders stepped down 18, 20 and 29 times in three
runs of 15 s, though every follower was answering. JRaft counts from when the last answered request was *sent*, so a queue of
900 ms looks like a partition. That is right for a lease, but we hold none. `Contact` counts from when the answer came. In three more
runs no leader stepped down, and a third more entries committed. They waited for seconds, which is for admission to prevent.

## Left as it was

An idle node with six groups takes 1.6 to 1.8% of a core, nearly all in the wake-ups of heartbeats and ticks. A group still has five
threads on each node, though one of them now never runs.

JRaft also took over SIGUSR2, which the JVM needs to sample threads. The flight recorder got 26 samples where it now gets 144, and
set off JRaft's reports. `Signals` gives it back.

## What a review found

A second reading of the log, the tables and JRaft's sources found no way to lose a write. It did find these:

| What | How we knew | Now |
|---|---|---|
| A log without its oldest files hung its replica's start for ever: JRaft throws on its own thread, and the start waits for it | a new test in `DamageTest` hung | it is damage, and the replica is rebuilt |
| Torture's power cut spared unsynced bytes in a file that had been cut back, which RocksDB's log never was | a new test in `ShimTest` failed | the mark comes down with the file |
| A table that stops forgets its buffer, so the restart tests no longer met a table that was ahead of the log | they passed with entries applied twice | they flush the table first |
| Nothing checked that an acknowledgement waits for an overlapping sync | reading | `SlowDisksTest`; without the wait a write took 91 ms, with syncs of 400 |
| JRaft renumbers the last entry as it truncates, and a read of that instant could take it for an earlier one | reading | its index is copied |

Torture then passed seed 41 with eight disk faults, and seed 42 with three power cuts and every follower's syncs made to overlap.

## A checkpoint that was due and never made

`DamageTest` once waited in vain for a follower's first checkpoint. We asked for a checkpoint only at the end of applying a batch of entries, from another thread. JRaft notes how far it has applied only after that, and
answers "done" without making one if nothing seems to have been applied since the last. So a follower that applied its whole log in one batch could lose that race, and with no further entry nothing asked again.

A pause of 20 ms at that point made such a follower miss its checkpoint in three runs of three. The replica's tick now asks too, and with the same pause all three pass. We cannot show that the original failure took this path, but
it fits. A busy group was never affected, since its next entry asked again.
