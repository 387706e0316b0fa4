# A call's way from the socket to its turn and back

## The problem

[The new data path](new-data-path.md) gives 22 µs to HTTP, routing, the host's bookkeeping, event loops and sleeping, which take 66 today. This file says what a call pays for in those stages, what has been removed so far, and how to build the rest.

**At this point the flat Call and Reply were not built, and no stage had met its budget.** [They are now](flat-calls.md). The changes below save about 3 µs of 330 as measured, and 0.4 kB of garbage. Three later ones remove up to 2 µs more, and were not timed.

## Method

These are profiles of `peak --scale 0.08` with 40,000 objects, none dormant: 8,000 requests/s on three nodes, which shared four cores with the generator. async-profiler sampled the CPU and then allocations, for 6 s each before the changes and 12 s after.
A sample belongs to the mechanism of its innermost frame of ours. Other work shared the machine, and there is one run of each version. A figure of 2 µs rests on 50 to 100 samples.

**At this rate a request costs twice what it does at a quarter of `peak`,** since a pass has only about three calls, and every thread has just woken. So the shares carry over better than the µs do, and what is paid for each pass is overstated.

## The account

This is `97ed22dc`, on the lanes' and the host's threads. The whole request took 330 µs and 34 kB under the profiler, with compiling and merges.

| Mechanism | µs | Bytes | What a call pays for |
|---|--:|--:|---|
| `send` and `recv` | 25.6 | | one read, one write, and a write for each listener |
| Sleeping and waking | 14.5 | | for each pass: the lane's nap and poll, its waking of the host, and the host's sleep. The host also wakes to seal a batch, and for its result |
| Clocks | 5.7 | | about 35 readings: 9 at the edge, 11 on the way to the turn, and 15 from there on |
| Finding the connection | 2.5 | | Netty's map of descriptors, its registration, `DirectSocket` and the reader, all cold |
| Netty's parser of HTTP | 4.6 | 780 | a map of headers, three message objects, and a copy of the body |
| Netty's parser of frames | 1.4 | 20 | a buffer and a frame |
| A frame's JSON | 3.8 | 640 | a new parser, and a string for each name |
| Routes and guards | 3.3 | 490 | about 20 lookups of headers, a split path, a second copy of the body, and an `Invocation` |
| Connections | 2.3 | 150 | their holdings, timeouts and callbacks |
| Responses | 2.2 | 470 | two joined strings and their bytes; or a frame's buffers and their list |
| Hints, routing and open calls | 6.1 | 320 | the cache of hints, two maps of the layout, the rosters, a limiter, a `RoutedCall` and its link. It includes lookups of names that an edge had not yet seen |
| Tables of attempts | 2.3 | 550 | six lookups of the host, a boxed id in a linked map, and building the `Call` |
| Filling the `Call` | 1.4 | 450 | a builder of 36 fields, and an empty list |
| Forms of the key | 2.3 | 240 | a UUID or a SHA-256 at the edge; parsing key and rival at the host |
| Shared reads | 1.5 | 160 | three hashes of an `Invocation`, a flight, a list and streams |
| Rooms | 1.4 | 280 | a `SocketCall`, its link and its `Order` |
| Mailboxes | 7.8 | 380 | two changes of thread. For each pass a parcel, a letter, a limiter, a drain and a task; for each call a lookup of the receiver and a copy into a list |
| Weighing | 3.8 | | the encoded size of a call that is never encoded, and reflection on large messages. Part of this is on other threads |
| Prefetching | 1.2 | 70 | hashing the name a first time |
| Intake | 5.4 | 810 | maps for the shard, the type, the method, the edge's clock and the subscription; a limiter; a `Request`, its deadline, and building the `Reply` |
| Meters | 3.2 | 20 | two timers with histograms, four counters, two maps for the method, and samples of hot objects |
| Activation and runner | 5.5 | 740 | a `TurnRunner` and its queue, made and dropped; the idle list; memory's account |
| Scheduling the turn | 4.7 | 170 | a task of its own, for which the thread looks at all timers and queues |
| The gate for code | 1.6 | 90 | holds, the will, and two readings of the thread's allocations |
| Checking the key | 1.9 | 570 | twice, and the fingerprint. Its parser is counted with the turn |
| Output gate | 1.8 | 40 | a tree of batches, a limiter, and the tenancy's clock |
| Commit and cache | 7.9 | 2,080 | not this step's |
| The turn | 19.2 | 8,060 | not this step's |
| Other | 3.0 | | |
| **These threads** | **148** | **17,600** | |

So the stages of this step make about 7.5 kB of the garbage. The rest is the turn's, the tables' and Raft's.

## What each change gained

In the second run, the mechanisms that had not changed were an eighth cheaper. So the middle column is the first run less an eighth. Each row is that change's own mechanism, and all were in one build.

| Change | Before, µs | The same, scaled | After | Bytes before, and after |
|---|--:|--:|--:|---|
| A call or a reply is weighed without reflection | 3.8 | 3.3 | 2.2 | |
| A `Call` gets no empty list of strings | 1.4 | 1.2 | 0.3 | 450; 400 |
| A stage reads the clocks once: eight readings fewer | 5.7 | 5.0 | 4.0 | |
| Attempts are their own links in a `SentTable` | 2.3 | 2.0 | 1.9 | 550; 310 |
| A lone read makes nothing for latecomers | 1.5 | 1.3 | 1.2 | 160; 100 |

The last two show only in the garbage. The whole request took 282 µs before and 298 after, because of merges and compiling, so **no total shows a gain**. The p99 of a warm write was 41 and 65 ms above the floor, and in other runs of the earlier code 35 and 192.

The next changes came from the second profile. These are what their lines cost there, and so the most that they can gain.

| Change | µs |
|---|--:|
| A batch's result is weighed without reflection. Its three sets of shares had made it large | 0.8 |
| A lone parcel's messages are not copied into another list | 0.7 |
| The host's health is judged a second time only for an object that it does not hold | 0.3 |

## What failed

**Fetching a pass's connections into the cache before reading any (`6852bd1e`).** The first touch of a connection waits for memory about five times in a row, and a `recv` lies between one connection and the next. So the loop collected up to 32 ready
sockets, touched their objects, and only then read them. Dispatch took 3.0 µs instead of 2.5, in a run in which all else was an eighth cheaper, and nothing after it fell. Three sockets are too few to overlap. It may pay with thirty, which we could not measure.
That version also lets an exception in `touch` end the loop.

**Wrong guesses.** We expected the protobuf forms of Call and Reply to be the largest layer. Building and sizing them takes about 3 µs, and 1 kB. We did not expect reflection: a message of over 256 bytes had its fields counted through its descriptor.

## How to build the rest

No layer is large, so removing them one at a time ends at a few µs. What remains is the amount of code and memory that a call touches on two cold threads. These steps are in the order of their gain, which is an estimate from the account above.

### 1. One serving loop: 12 µs of the account

That is the host's sleeping and waking, the mailboxes between lane and host, and the prefetcher. [The last attempt](one-loop-per-core.md) lost because it had six such loops on a node. This time there is one until `LoadSpreader` asks for more.

- `LoopThread` already carries several loops, and survives the loss of its Java thread. Give it a lane as a further passenger, with the thread-less event loop of `90f15b1c`. It then sleeps in that lane's `PollCoalescer`, and not in `park`.
- A pass is: poll and parse; deliver the lane's parcel; run the turns; seal; release the gate; deliver the replies; flush. A parcel whose receiver has the same carrier is delivered by a plain call, and is counted only by `HostAdmission`.
- The watchdog frees the loop after 10 to 40 ms, and sockets would wait for that long. So a method must leave this thread after its *first* turn of over a millisecond, where `CostlyMethods` now allows 200 ms of debt. Renewals need the test that a flood of requests does not delay them.
- Netty's `FastThreadLocal`s (`WholeRequests`, `WholeFrames`, `ScratchAllocator`) start afresh on a new thread, which is safe since none holds anything between two reads.

### 2. A flat Call and Reply: 6 µs and 2 kB

The gain is less in protobuf than in the strings. A name is cut from the path, joined, hashed for its hint, its share, its activation and its meters, and cut again for its type.

- Write `wire.CallRecord` and `wire.ReplyRecord` as views of an array and an offset, with the layouts of the new data path. Keep today's getter names, so that the host's code changes only in its imports. `rare()` parses a `RareCall` once, or returns the default instance.
- Fixed: id, shard, time left, time sent, clock id, time given up, socket, subscription and number, and one word of flags for the priority and the eleven booleans. Rare: origin, caller, trace, subscribe, string and bytes arguments, the rival, marker and twin keys, and the tokens' hashes.
- The edge writes the record once, in place of `Invocation` and `toCall`. An attempt rewrites id, shard, flags and times in its own copy. `SharedReads` hashes the record's bytes from the object on.
- `Calls` and `Replies` are envelopes with one field of bytes, and replace `Parcel`. Their weight is their length, so `DecodedSize` and `HostAdmission.bytesOf` go. `Connection` checks the lengths in one walk, which replaces `CallCheck.refusalOf`, and needs a fuzz target.
- `Activations` is searched by bytes. A type has a table from a method's bytes to one record with its meters, its kind, and whether it is visible and read-only. That replaces five maps.
- A `Response` holds its reply's bytes. The fields that `HostAdmission.send` adds are written in place.
- Tests build hundreds of calls with `Call.newBuilder()`. Keep a builder of that shape, for them and for calls between objects.

### 3. One reading of the clock for each pass: 3 µs

Give `Loop` a `passNanos()`, read when a pass begins. Meters, `OpenCalls`, the failure detector, `recentCalls` and `SharedReads` can use it. `TenancyClock`, the deadline's last check and the length of a turn must not, since a process can be frozen within a pass.
`mayRun` may, since `mayStart` checks again.

### 4. The rival key only when it is needed: 2 µs

Without tokens, an edge computes a SHA-256 for each keyed write, formats it as a UUID, and the host parses that again. Yet a key that is newer than all of its object's keys has no rival either, and nearly every key is. So send the rival's owner instead, and let
`KeyedRequest` derive the key when `KeyCheck` or a call to another object first needs it. We left this, since it changes the rules for keys.

### 5. One object for a call at the host: 3 µs and 1 kB

A call at rest makes a `Request`, a `Deadline`, a `TurnRunner` with its queue, a `Turn`, a `Ticket`, a `Claim`, a `TurnExecution`, a `Response` and about eight lambdas, and has its key checked twice. `Request` can be its own execution and output, and the link in its object's queue. [Only a part of this](flat-turns.md) was built.

Netty's two parsers and Jackson's for a frame stay. They take 10 µs of the account, which at a quarter of `peak` is about the whole budget for HTTP and WebSockets. A frame could use a `ReusedParser`, as arguments do, once that can be made with a frame's limits.
