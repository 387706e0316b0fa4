# The new data path: layouts, buffers and threads

## The problem

A request of `peak` costs 02eea3b8 about 155 µs of CPU over all servers, and two rounds of tuning gained a tenth. A prototype of 2,500 lines served the same load for 52 to 57 µs.
No single switch explains that. It keeps a call as bytes and takes it through each stage on one thread, where the product passes objects through seven kinds of thread.

This file fixes what the parts of the new path must agree on. Each step has a file of its own, with what it gained by itself. [The state of the round](round-of-0.4.0.md) says which parts are built.

## The budget

These are µs for a request at a quarter of `peak` on five cores, without merges of tables. The first two columns are one profile each, and the third is an estimate.

| Stage | 02eea3b8 | Prototype | Budget |
|---|--:|--:|--:|
| Clients' `send` and `recv` | 26.7 | 22.3 | 27 |
| Sleeping, waking and polling | 23.7 | 5.3 | 7 |
| HTTP and WebSockets | 7.8 | 1.4 | 4.5 |
| Event loops and the rest | 7.3 | 0.6 | 4 |
| Routing, rooms and mailboxes | 11.3 | 0.1 | 1.5 |
| The host's bookkeeping, and meters | 15.5 | 1.2 | 5 |
| The turn, with its JSON | 11.5 | 1.1 | 5 |
| Encoding and proposing commits | 4.1 | 0.1 | 0.5 |
| Raft and the links' code | 12.2 | 0.4 | 1.5 |
| Links' `send` and `recv` | 5.0 | 1.6 | 2 |
| Writing and syncing the log | 12.2 | 5.0 | 6 |
| Applying and writing tables | 11.4 | 3.5 | 5 |
| Reading tables | 2.4 | 0 | 2 |
| Compiler, collector and page faults | 11.2 | 1.8 | 3 |
| **All** | **162** | **44** | **74** |

## Records in envelopes

What there is one of for each request is a *record*: bytes at fixed offsets, written once and read in place. What there is one of for each pass stays protobuf, as an *envelope* with a field of records.
So `Outbox`, `Receiver`, the links' checks of who may send what, and the simulation keep their shape, and encoding an envelope is one copy.

Calls, replies and events are bytes only on a link. Within a process they are [small objects](flat-calls.md), and their envelope is a list.

Numbers are little-endian. A record begins with its length, so whoever passes it on need not understand it. Whatever is rare is one protobuf message at the end, which is mostly absent and is parsed only by code that needs it.

| Record | Fixed part | Then |
|---|---|---|
| Call | attempt id, time sent, time given up, socket, shard, time left, clock, flags, subscription and number in it | object, method, key, arguments; rare: caller, origin, trace, other forms of the key |
| Reply | attempt id, tenancy, epoch, status, pressures, home, flags | value; rare: redirects, subscriptions, transactions |
| Events | subscription, first number, flags, count | data; rare: direct messages, closes |
| Operation | length, kind (commit, claim, release, shares), object | a commit, or protobuf for the other kinds |
| Commit | epoch, sequence | *parts*, each with a kind and a length: write, delete, event, key (a UUID as 16 bytes or text, fingerprint, status, result), and rare (clears, deletion, strikes, the rest of a key's record) |
| Batch | an envelope: tenancy, number, flags | operations |
| Entry | an envelope: format, the proposer's term and count | commands. A batch's operations are the host's own bytes |
| Log record | marker, kind, length, the generation of its file, index, term | the entry's own bytes, and a checksum |

- **One form.** Java, TypeScript, SQL, transactions, moves and the archive all use this commit. An old log's entry is turned into a new one as it is read, in `legacy`, and then meets the same rules.
- **Checked once.** Bytes from another node are checked where they come in, in one walk that allocates nothing. After that, accessors trust them. No hash that a peer sends decides where data is stored.
- **A gateway** reads a call's length, object and shard, and rewrites its id and times. It never reads the arguments or the rare part.
- **Logical time** is a part of a commit, and a field of the origin of a call between objects, of its reply, of a verdict and of a move. It is 48 bits of milliseconds and 16 of a count. A host gives each commit a time above the object's last and above all that its turn has heard. No verdict depends on it. It is added with the archive, which is its only reader.

## Rows

Rows keep their keys and values, so that the upgrade rewrites no table. An object's series begin with a hash of its name, which lets it be copied or erased as a range, and a share is found by that hash too.
Results of keys are filed by time, and so need a filter to be erased by object. Packing many keys or events into a row saved the prototype 0.6 µs each, which does not pay for a second form of row.

## Who owns a buffer

| Buffer | Owner | Rule |
|---|---|---|
| A loop's scratch: socket reads, a turn's commit and result | that loop | Reused. Nothing refers to it once the stage ends, and tests poison it then |
| A sealed envelope, batch or entry | nobody | A new array of the exact size, never written again. Any thread may read it, and the collector frees it |
| A call | nobody | Its names and arguments are copied out of the socket's or the link's buffer once, and never written again. It is counted by that size |

The prototype reuses every buffer. One copy for each pass costs an estimated 0.6 kB of garbage for a request, and in return no buffer that crosses a thread can show one caller's bytes to another.

## Threads

| Thread | How many | Runs |
|---|---|---|
| Serving loop | one, and more while those are half busy | in each pass: read sockets, parse, route, run turns, seal a batch, release the gate, write each connection once |
| Raft and links | one for a node | the cores of all groups, and the connections to other nodes. No user code, and no read of a disk |
| A group's machine | one for each busy group | judging entries, and answering hosts |
| Log | as few as syncs need | writing and syncing |
| Background | | folding windows into tables, merges, scans, slow turns |

Raft stays off the serving loops until a measurement shows that joining them pays, since user code must never cost a lead. Its core takes messages and time, and returns writes and sends, so it can move to any loop.

## When a commit is judged

The prototype's leader judges a commit as it logs it. The aim is that an answer waits for two syncs, and not for rows to be made. There are two ways to get that.

| | Judged when logged | Judged when committed |
|---|---|---|
| The answer waits for | nothing more | the fence for one entry, an estimated 30 µs |
| State that may have to be dropped | every lease, tenancy, share and move that the leader has judged | none |
| Looks, loads, moves and backups must avoid | what is only logged | nothing |

We have built the second. Rows go from the entry's own bytes into the table's buffer, which is sorted and written seconds at a time. [Making them later still](flat-commits.md) was estimated to save a fifth of applying, and is not built.
If the time from commit to verdict shows in the tail, the first way is built and compared.
