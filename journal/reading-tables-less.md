# Reading the tables less

## The problem

At the full rate of `peak`, reads of tables took about 7 µs of a request, although no object was dormant. We had guessed at followers that miss their lease caches, or at the trimming of events. One profile showed that commits read nothing.

| µs of a request | Read | Why |
|--:|---|---|
| 4.3 | A lookup in the directory. Half of that was passing it to a reader thread | A tenth of the calls come from other regions, and each edge has to find each such object once |
| 2.4 | About fifteen reads for each new name | Each replica of the directory and of the shard found out by itself that the name had no row. The leaders did so several times, and the shard also read its deployment mark for each question |

**One read of RocksDB costs about 30 µs here,** even when all of it is in memory. There is one in a millisecond or so, and by then its code and data have left the processor's caches. A benchmark of lookups in a row had shown 4 to 7 µs. So only the number of reads counts.

## One read for all replicas

A claim needs the object's lease on every replica, and an idle object's lease is in no cache. With all groups on one thread, a follower that waits for its disk also holds up the groups that its node leads.

| Option | Why not |
|---|---|
| Followers fetch leases ahead on a reader thread | It is as many reads, with a wake-up for each |
| The leader logs the outcome of the claim | The rule would no longer run on each replica, and the leader would have to judge before earlier entries are applied |
| **The leader logs the row as it read it, with its applied index** | This is what we built |

Every change passes through the table's buffers, which hold seconds of them. So if the buffers reach back to that index, the row is either in them or is as the leader read it (`Table.get` with a known value). Otherwise the replica reads as before.
The outcome cannot differ from a plain read, and the simulation's table throws if a logged row is wrong. The price is the lease's bytes in the log, for each claim and release. The directory logs only the index at which a name had no home.

A look uses the same call, where it had read the lease twice. It takes no reader thread if the lease is cached, as it is after a failover.

## Lookups

They first moved to the group's loop, for whatever RocksDB can answer from memory. That left 1.7 µs of a request in RocksDB, so `HomeCache` now keeps the latest homes on the heap.
It takes about 50 bytes for each, and at most a fiftieth of the heap. It fills as names are created and looked up, so after a restart each name's first lookup costs what it did.

A table of hashes without the names would be a third as large. But names that collide would get a wrong home, and it would need a secret to keep users from choosing them.

## What it gained

These are µs of a request, from one profile each of `peak` at the full rate, on a busy machine.

| | Before | With logged rows, and lookups on the loop | With `HomeCache` |
|---|--:|--:|--:|
| Lookups, with their wake-ups | 4.3 | 1.9 | 0.7 |
| Other reads for new names | 2.4 | 0.6 | 1.0 |

What is left is mostly new names, which have no row to cache. The last run was longer, so its tables had more runs to ask. It also made each read of a new name's lease twice, which is the price of [a fix](bugs/cold-table-shows-rows-as-empty.md).

Dormant objects were left out of these runs. Each now takes one read of its lease instead of four, which is counted from the code and not measured.
