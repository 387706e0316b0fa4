# Flat commits, and applying them in place

## The problem

In [the budget](new-data-path.md#the-budget), encoding and proposing commits took 4.1 µs of a request, and applying them on three replicas 11.4.
The host built a tree of messages and encoded it. The leader decoded it, checked it and encoded it again. Each replica then [decoded it by hand](decoding-commits.md), decoded and built a lease, and made a string, several arrays and a lambda for each row. That left 3 kB of garbage for each write on each replica.

## The commit

The host now writes each part once, into the array of its open batch (`Commit`, `CommitKey`, `Operations`). The leader walks those bytes to check them, and logs them as they are.

| Question | Choice | Why |
|---|---|---|
| Is the entry flat too? | No. It stays an envelope, and a batch's operations are one field of bytes in it | There is one entry for each pass, not for each request. Stamps of formats and old entries then need no second reader |
| Is the batch's array used again? | No. Each batch takes its array with it | A view of a commit can never show another's bytes, and sealing copies nothing. The price is up to half as much again in unused room |
| Is a transaction's step encoded? | Not until it is prepared | Each step holds all changes so far. As bytes, many steps would hold many copies |
| Who bounds the memory that decoding takes? | `Operations.checked`, with the same count of fields as the links use | The links no longer look into a batch, and a commit's rare parts are still protobuf |

Old commits are recognised by their fields, which the new ones do not use: in a logged batch, in a move's piece and in a prepared object's rows. `OldCommits` turns them into the new form, and a fuzzer checks that nothing is lost.
There is one exception. Earlier releases kept unknown protobuf fields of a write in a lease's small state. Only a forged host has sent any, nothing reads them, and they are now dropped.

## Applying

A lease keeps its stored form, in the cache too. An entry loads it into an `OpenLease`, which has plain fields for what commits touch and keeps the others as bytes. Rows are put together in objects that the table uses again, and a value is copied once, from the entry into the table's buffer.
Rules are written once: a move's commits go through the same code, on an `OpenLease` of their own.

## What it gained

`WriteCosts` has one replica apply writes like those of `peak` to a real table, 100 to an entry. The three builds ran side by side, three times, on four cores of a crowded machine.
Figures are for one write, in rising order. Applying and garbage are of the second 600,000 writes.

| | Applying, µs | Sorting and writing, µs | Garbage, bytes |
|---|---|---|--:|
| Before | 3.13, 3.44, 3.52 | 3.11, 3.33, 3.54 | 3,030 |
| Flat commits, and leases in place | 1.49, 1.50, 1.89 | 3.04, 3.32, 3.52 | 214 |
| With `HashMap` (see below), and one pass over the keys for each step of the sort | 1.49, 1.57, 1.78 | 2.88, 3.24, 3.33 | 254 |

So applying takes less than half as long, and the whole stage about 30% less. The change to the sort is within the noise. The log is as large as before.
Scaled by that 30%, a request's 11.4 µs become about 8, which **misses the budget of 5**. This is an estimate, since no cluster was profiled. What flat commits gain by themselves, at the host and the leader, has not been measured.

## What was not built: folding entries later

The plan was to run only the fence for each entry, to keep the entries, and to make their rows seconds later, sorted by object.
But `WriteBuffer` is such a window already. It holds seconds of rows, sorts them once, writes only the last version of each into one file, and every kind of read and snapshot sees it. Folding would replace its rows by pointers into entries.

One profile of `WriteCosts`, on a crowded machine and before the last change to the sort, shows what that could save. These are µs for a write on one replica.

| | | Would folding save it? |
|---|--:|---|
| Checking the commit, the fence, finding and storing the lease | 0.7 | No, but for encoding a busy lease less often |
| Putting rows together | 0.4 | It moves to the background, and reads cold bytes there |
| Copying them into the buffer, and indexing them | 0.5 | Mostly. Keys would still need an index for lookups |
| Sorting | 0.9 | About half, since one commit would stand for two rows |
| Fetching the sorted rows and passing them to RocksDB | 1.3 | No |
| RocksDB: encoding, filters, compression and writing | 1.7 | No |

So folding might save 1 µs of 5.5, which is an estimate. It would have to carry each commit's key clock, format and lease flags to the time of the fold, and every reader thread would have to fold before it reads. We did not build it, so the two designs have not been compared.
More than half of what is left is the price of about 2.4 rows for each write in RocksDB's files. Only fewer rows can lower that, and [they keep their form](new-data-path.md#rows).

## What failed

The leases of one entry first had a hash table of their own, to save a node for each commit. Users choose the names, so it needed a secret seed, and a shard is handed no randomness. `HashMap` with ordered keys is safe without one.

## What is left

- Opaque keys, alarms, outboxes and claims still build protobuf messages as they are applied.
- The host copies each write once more for its cache. It [no longer](flat-turns.md) builds a `KeyRecord` for each.
- Each entry still encodes the tenancy that it renews, and its verdict.
