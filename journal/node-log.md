# One log for a node's syncs

## The problem

A sync costs about 140 µs of CPU on our machines, whatever it carries. With [a log for each replica](overwritten-log.md), a store paid that for every busy group, and stores will have dozens of groups. Writing the log took 12 µs of a request at a quarter of `peak`.

## Three designs

| Design | For | Against |
|---|---|---|
| An overwritten log for each replica (`85ed599f0`) | Each byte is written once | The cost grows with the groups |
| One log that holds every group's entries for good | The cheapest | A quiet group pins files, so its entries must be copied forward. Salvage, setting a log aside, the copy before a vouch, deleting a replica and an operator's copy of a folder all need a second form, and one bad sector harms every group |
| **A short log for the node, before each replica's own files** | All of that stays as it is | Each byte is written twice |

`LogCost`, among the server's tests, drives one node's logs with 7.5 MB a second. Each group takes an entry every 4 ms. A third sync at once, a third within 10 ms, and a third come in bunches.
These are shares of a core, from three runs of 4 s in turn, on four reserved cores of a busy machine. They count Java's threads but for the driver, and so leave out the compiler.

| Busy groups | A log each | One for good | The node's log | Its urgent syncs, p50; p99 in ms |
|---|--:|--:|--:|---|
| 3 | 10.7; 11.7; 11.3% | 8.3; 7.9; 8.8% | 9.7; 9.4; 9.6% | 0.6; 0.9 to 1.2 |
| 9 | 19.7; 16.1; 20.0% | 10.5; 9.6; 11.1% | 12.7; 12.3; 13.6% | 0.4; 1.0 to 3.3 |
| 27 | 45.4; 43.8; 40.0% | 11.2; 12.1; 11.0% | 14.0; 13.6; 13.7% | 0.4; 0.9 to 2.6 |

The second design was not built. Its column is the first design's code with all entries in one log, so it leaves out the sorting and copying that it would need. The node's log costs about a fifth more than that floor.
Our first runs counted the whole process, and showed 26% for nine groups. That was the compiler.

In one profile each of `peak` at a quarter of its rate, the log's code took 8.1 µs of a request where it had taken 12.2, with its sleeping and waking. The two runs were of different commits on a busy machine, and the kernel's `send` and `recv` took 27 and 31 µs in them, so the gain is nearer a quarter than a third. The log's garbage was about 60 bytes a request. At the full rate, one profile gave it 5.2 µs, of which about one is sleeping and waking. The budget is 4.

## What it let us delete

A replica's files now get half a megabyte at a time, so it matters little how they are written. A C program wrote 60 KB with a sync every 2 ms, and 30 MB a second beside that in pieces of 512 KiB. These are two runs of 2.5 s, at a load average near 100.

| The pieces are | µs of CPU for a MB | p99 of the small syncs, ms |
|---|--:|--:|
| not written | | 2.1; 3.3 |
| appended through the cache, and synced | 980; 1,104 | 3.9; 3.0 |
| appended directly | 556; 599 | 1.8; 2.7 |
| written directly over an old file | 386; 472 | 3.2; 2.9 |

The first way costs about 0.5 µs a request more than the last, and needs no padding. So the files are back in the form that every release has written. Spare files, generations, packing and the second form of record are gone, and the upgrade changes no log.
One thing went with the generations: as in those releases, a search for sound records behind a damaged one could take a user's data for a record. [That search has since been replaced](bugs/search-takes-users-data-for-a-record.md).

## The design

| Question | Options | Choice |
|---|---|---|
| What does a record say? | An entry, to be merged with the replica's log after a crash. Or bytes for a place in a file | The place. Putting a record there is right whatever the file holds, so there are no cases. A bad record leaves a gap, which the replica's own rules find torn or damaged |
| What stops a replaced entry from coming back? | A record of the truncation, which could itself be the damaged one. Or a tag in the replica's folder | The tag. It also covers a folder that was deleted, set aside or replaced with another disk's |
| How is an old lap told from the new one? | A generation, or not at all | Not at all. Under one tag each place has one value, so old records are true too. The log has no header, order or end |
| What if a replica cannot write its own files? | Stop the node's log, or keep the file | That file is kept until the replica has been completed, and the others go on in a new one |
| Who takes rare changes? | Records for them, or the replica's own files | Its own files, with a sync of its own. That way was needed anyway for the map's replica before the upgrade, and it spares large appends the second write |
| When do the replicas sync? | All at the lap's end, or one by one | One by one, and a busy one at every 512 KiB, so that an urgent sync never queues behind much |

An entry's bytes are copied straight into each buffer that is written, and so twice.

**What it costs.** The disk takes every small entry twice. One bad record in the node's log can cost a replica its last second, as a bad record in its own file always could, but a whole bad file now costs every replica that second. That is an old disk, which [the gate](old-and-empty-disks.md) handles. And the folder of a replica that was killed is whole only after its node has started again.

## A slow disk at the leader

The leader's sync begins within a third of a round trip, and overlaps with others once syncs are slow. So a disk that takes up to two thirds of a round trip delays nothing. Beyond that it does, although two followers have the entry.
A write is answered when the leader applies it, and no replica applies beyond its own synced log: its table could otherwise get ahead of all that it can prove. Lifting this needs [a verdict at logging](new-data-path.md#when-a-commit-is-judged), and is not the log's to give.

## Cutting the power

Laps take a second, so nearly every cut now falls in a reused file. The check from outside undoes or tears unsynced overwrites too, as torture and the schedules do. Faults that are meant to last hit a record's copies in the node's log as well, since a start would mend it from those.

| Planted bug, under `power-loss` with seed 1 | |
|---|---|
| `ack-before-sync`, with four syncs at most | Caught. It had escaped while overlapping syncs came in bursts, and they are now spread evenly |
| `reused-file-not-synced`: only a file's first lap is synced | Caught |
| `own-files-not-synced`: a lap is overwritten although the replicas have not synced | The cluster did not come back, and the run said so. No test runs this one |

Torture had once found `ack-before-sync` and still failed its test. It called a counter's add lost only if no later add made the same value again. It now also compares the total with the number of acknowledged adds.

## What has been run

The tests of `raft`, the schedules, all of `PlantedBugsTest`, torture's seed 1 with nine faults of disks, `checks/full-disks`, and the seven scripts of `checks/defects` that damage or measure a log. Ten faults that were planted in the log's code each failed one of its unit tests.
[The check from outside](outside-runs.md#a-run-on-the-nodes-log) lost nothing through four losses of power, but broke its limit on waits.

We have not measured how long a sync takes while tables are merged on the same disk. Nothing has run on macOS, or on a file system with a journal, where a replica's own sync may hold up the node's. The fuzzer's targets `record`, `entry`, `append`, `checkpoint` and `batch` ran for 200 s each, with 2.8 to 52 million inputs, and found nothing.
