# What the stores cost, and where a commit waits

## The problem

In a profile of 3b49e20f at the full rate of `peak`, everything behind the host took 29 µs of a request's 95: the links 10.6, the groups' machines 8.7, writing tables 3.3, the node's log 3.1, the replicas' own files 2.1, and surveys of dead rows 0.5 to 1.6.
A batch took 2.3 ms more than its round trip, and 8.6 at p99. We wanted 17 µs, and to know what the slow commits wait for.

[Sharing threads](sharing-threads.md) removed most of the sleeping. This page is about the work that was left.

## Where a write waits

This is a trace of 8 s at the full rate on 24 cores, with shared threads and with code that was not kept. The generator was late in that run, so only the servers' stages count. The three nodes agreed to within a tenth of a millisecond in the mean.

| Stage, in ms | Mean | p99 |
|---|--:|--:|
| Until the lane polls (half a period; not traced) | 0.5 | |
| From the lane to the host's loop | 0.24 | 1.1 |
| In the open batch | 0.8 | 2.9 |
| From the batch to its result, beyond the round trip | 2.0 | 5.4 |
| &emsp;waiting for the other loops' batches | 0.45 | 1.2 |
| &emsp;the timers of `--rtt` are late, for the append and its answer | 0.22 | 0.6 each |
| &emsp;the follower saves | 0.55 | 2.2 |
| &emsp;&emsp;of which the write itself | 0.35 | 1.7 |
| &emsp;from the commit until it is being applied | 0.05 | 0.3 |
| &emsp;from the result to the host's loop | 0.18 | 1.0 |
| From the reply to the lane | 0.19 | 1.0 |
| A call from another region also waits for the link's beat, each way | 0.55 | 1.4 |

Outside the run's disturbed seconds, one batch in 200 took over 6 ms. **A leader waited for its own disk for fewer than ten of its 650 entries a second,** so [a verdict at logging](new-data-path.md#when-a-commit-is-judged) would gain little here, and is still not built.

We also noted when tables, merges, checkpoints and deletions were at work. This is how much of the time each was, added up over the three nodes that share the disk, and how much of the time in syncs of over 2 ms fell into it. The run was 40 s long, and had only two merges.

| | Of the time | Of the slow syncs |
|---|--:|--:|
| Cutting down old log files | 37% | 52% |
| Writing a table's file | 35% | 41% |
| Merging | 10% | 23% |
| Reading a new table file back, after the change below | 2% | 14% |
| Syncing the replicas' own files at the end of a lap | 3% | 9% |
| Checkpoints | 0.4% | 0% |

The slowest sync, of 18 ms, came while `malloc_trim` ran. That happens once a minute, and was left.

## What was changed

| Change | Why | What it gains by itself |
|---|---|---|
| The directory's entries leave with a shard's next one (`EntryCompany`) | 500 new names a second made 585 entries, each with packets, syncs and wake-ups of its own | At the full rate, 1,251 entries a second leave their node in 722 writes |
| Questions about homes, and their answers, keep the calls' beat | They were 630 frames a second each way, and each had its own packet | They now share the calls' writes. A new name waits 0.5 ms more for each crossing |
| All groups send to a far follower at the same moments | Each of six partitions had a timer of its own | 98 writes a second to that follower. Seven groups could make 280 |
| An entry waits 0.8 ms for a host's other loops, and not 0.3 | A fifth of the entries carried only a late batch, which had waited a millisecond | Not measured alone |
| A replica's own files bypass the system's cache | Two thirds of their cost was in filling and dropping pages | From 2.0 to 1.0 µs for the disk threads, in single runs. `LogCost` at 26 MB/s showed no difference, so the gain is probably in pages that a virtual machine has never touched |
| A new table file is read back from its end, in pieces of 4 MiB | This kernel reads ahead by 8 MiB, and the log's syncs queued behind that twice a second | The slowest sync beside one file fell from 4.2 to 1.3 ms. It costs 7 ms more of CPU for 32 MiB |
| Old log files are cut down by 2 MiB, at the ends of blocks | Each cut also read a block, and threw an exception | Steps of 1, 4 and 16 MiB took 2.7, 0.6 and 0.2 ms of CPU for a file, and held a sync for 1.3, 1.7 and 3.3 ms |
| Dead rows are surveyed a quarter as often | A busy table spent a hundredth of a core on that | By the rule, at most 0.2 µs in place of 0.9 |
| RocksDB deletes merged files on a thread of its own | The last reader to let go of them did, and that can be a group's loop | By reading |
| The log's thread asks for short time slices (`TimeSlice`) | A thread that wakes waits for the running one's slice | In a C program on busy cores, a wake-up's p99 fell from 3.1 to 0.15 ms. Our background threads had long slices already, so we gain less |

## What was tried and dropped

| Tried | Result |
|---|---|
| Machines on the links' thread, with a watch for those that block | 30% fewer sleeps, but no less CPU, in one profile at a quarter of the rate on busy cores. Shared threads replaced it |
| Quicker LZ4 for files that will soon be merged | 2.47, 2.55 and 2.48 µs for a write, with accelerations of 1, 4 and 16 |
| Reading a table file back in pieces of 256 KiB or 1 MiB | The same gain for 33 and 17 ms of CPU, since the kernel then uses small pages |
| Without distance, at most one, two or three entries on their way | With 16 clients 23,400, 23,000 and 25,600 writes, against 23,700 with sixteen |
| Without distance, the second follower gets its entries every 4 ms | 6% more writes with 16 clients, and none with one. A stall of the first follower would then cost 8 ms |

The last two were switched twice a second within one run, on three cores that the client shared.

## Quiet groups

An idle cluster of three nodes and ten groups sends 70 heartbeats a second, in about 14 writes on each link, since all groups beat at the same moments. The links' loop woke 100 times a second, and took 2.6% of a core on each node, a minute after the start.
A heartbeat for a whole node would leave those wake-ups, and a slower one would delay the noticing of a failure. So the beat is as it was.

What a store pays for is entries, whose number follows the shards' beat: 240 a second for each from a few thousand writes a second on. On many machines the links took a third of a core on each store, at 200,000 requests a second as at 400,000.
A store leads one shard, so that cost is fixed for each store, and does not grow with the cluster. Fewer shards than stores would save it, but would leave some stores without data and move shares whenever the load changes. That is not built.

Shares moved in a level cluster for two reasons, which we found by reading. A shard that is slow serves fewer calls, and so seemed to need more. And a survey read the table as it was at each slice, so while a region filled, a shard that read slowly seemed to have more. It now reads one snapshot.

## At a sixth of the load, and beside etcd

These are three runs each, in turn, on a machine of their own. They are of 19d17197, and so include every other change to the data path.

| `peak --scale 0.1667`, with `--edges 1 --hosts 1` | 02eea3b8 | 19d17197 | Ratio |
|---|---|---|---|
| CPU for a request, µs | 437; 426; 402 | 279; 273; 255 | 0.64, against a target of 0.5 |
| The three stores, cores | 2.16; 2.17; 1.99 | 1.45; 1.47; 1.31 | 0.67 |
| The hosts | 2.21; 2.15; 2.02 | 1.43; 1.38; 1.33 | 0.65 |
| The edges | 2.90; 2.79; 2.69 | 1.77; 1.72; 1.61 | 0.61 |
| Context switches for a request | 4.7; 4.7; 4.9 | 1.8; 1.8; 1.9 | |
| Packets for a request | 5.8; 5.9; 5.9 | 5.7; 5.6; 5.6 | |
| Warm write above the floor, p99, ms | 11.5; 10.8; 10.4 | 11.9; 11.3; 11.1 | |

Each run measured 12 s after 32 s of warming up, and the compilers still took 7 to 9 µs of 02eea3b8's and 19 to 25 of ours. All three roles fell alike, and the packets hardly at all. We have no profile of this load.

| Writes a second, on four cores | etcd through gRPC | 19d17197 | Ratio | Target |
|---|---|---|---|--:|
| 1,024 clients | 37,189; 37,563; 39,478 | 58,844; 69,454; 52,165 | 1.58; 1.85; 1.32 | 2 |
| 16 | 6,426; 6,545; 6,960 | 9,677; 11,357; 10,395 | 1.51; 1.74; 1.49 | 1.2 |
| One | 974; 946; 1,125 | 1,101; 1,304; 1,155 | 1.13; 1.38; 1.03 | 0.9 |

Tenure warmed up for 20 s here, where `bench/peers` usually gives it 40, and the run with 1,024 clients came first. With 40 s, one run on a busy machine gave 74,013 against 33,949. In that same run 16 clients gave only 6,220 against 7,449.

## What stands in the way

- **Rows.** Applying, sorting and writing take 3.6 µs for a write on one replica in `WriteCosts`, and merging 1.3 to 1.5 more. A request is 1.8 of those, so that is 9 µs before any packet or sync. Only fewer rows, or followers that take the leader's files, would lower it.
- **Garbage.** Of 2.4 kB for a request, 0.75 is one array for each entry on each replica, and 0.4 the views of its commits. An entry is shared by the log, the links and the machine, so reusing its array would need counted references.
- **The benchmark's own timers.** `--rtt` holds each frame back at its sender. That was about 870 of the 2,300 wake-ups a second of the links' loop, when that had its own thread.
- **New names** are looked up in RocksDB three or four times, for about 0.9 µs of a request. A filter of all names would have to be built by a scan at each start.
