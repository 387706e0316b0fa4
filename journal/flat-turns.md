# A call's way inside the host

## The problem

[The new data path](new-data-path.md) allows 9 µs and 2 kB of garbage for a call's way from finding its object to the release of its output. In `peak` that took 24 µs and 7 kB, where the prototype needs 2.3 µs.
A call looked its method up in five maps and had its key checked twice. Its turn kept a `TreeMap` and the fields of every rare feature, and its key's record was built as a protobuf message and kept in a map.

**The stage has missed both budgets.** It takes about 19 µs and 5.3 kB.

## What was built

| Change | Why |
|---|---|
| A parcel's calls are taken stage by stage, with one reading of the clock (`CallIntake`). Their objects are found by the calls' bytes, and then fetched one link deeper at a time (`Prefetcher`) | The waits for memory overlap |
| One table finds a method by its bytes, with its meters and flags (`HostedType`, `HostedMethod`) | It replaces five maps |
| A run is one object for the scheduler (`CodeRun`). Loads, calls to other objects, recovery, upkeep and expiry have left `TurnRunner` for files of their own | An ordinary turn passes them by one flag each |
| A turn's writes are a skip list whose nodes are the writes (`TurnWrites`). Its rare fields are apart (`RareTurnParts`) | Most turns write one to three rows, and some write a million |
| A key that is newer than all of its object's keys is not looked up, and has no rival derived (`KeyCheck.isCertainlyNew`) | Nearly every key is |
| A key's record is written straight into the batch (`KeyDraft`), and the recent ones are kept as bytes in pages (`RecentKeys`) | The collector had to follow each for two seconds |
| The output gate is a ring with one list for each batch. Consecutive batches share an array | Nothing is made for a held output |
| A small row that is no entry of a collection is overwritten in the cache | Each write of a counter left a new array in the old generation |
| A `Json` argument that is compact already is taken as it stands | It was parsed and written again |
| A database's pages are compared and assembled in place. Lone surrogates are sought eight bytes at a time | These were the largest lines of an SQL insert and of a large value that were ours |

## What it gained

Other work shared the machine, and the changes were not timed one by one. `HostCosts` runs one host against a stub of its shard, which adds about 3 µs. The two builds ran in turns on the same cores.

| `HostCosts` | `85ed599f0` | After |
|---|--:|--:|
| `mix 60000 20000`: µs a call | 19.4 to 20.8 | 16.3 to 17.4 |
| The same: garbage, kB | 9.9 | 8.2 |
| `counters 100000 20000`: µs a call | 13.3 to 16.8 | 10.4 |
| The same: garbage, kB | 4.6 | 2.9 |
| Heap for an active counter, B | 676 | 681 |

One counter takes 100,000 writes a second there with its loop 75% busy (`counters 1 100000`). For the first ten seconds, while its code is being compiled, it refuses some.

These are from one profile each of `peak` at its full rate. The second had seven serving threads on a node and therefore short passes, and lacks the last changes to results and keys.

| µs for a request | Before | After |
|---|--:|--:|
| Taking the call | 5.4 | 3.2 |
| Fetching its object | 2.0 | 1.9 |
| Holds and the will | 1.5 | 1.2 |
| Binding, the method, and its result | 7.2 | 6.9 |
| The commit and the cache | 5.8 | 3.6 |
| Releasing the output | 2.0 | 1.1 |
| Scheduling and sweeps | 1.0 | 1.2 |

`bench/kinds` times the other kinds of work in a closed loop, with three nodes on four cores. Each figure is from one run after 14 s of warming up, when the compiler was still busy. The later build has the other stages' changes too, but not those for SQL and large values in the first table.

| A second | `02eea3b8` | After | Ratio |
|---|--:|--:|--:|
| Writes in TypeScript | 29,800 | 41,100 | 1.38 |
| Yjs edits | 24,600 | 33,000 | 1.34 |
| SQL inserts | 15,800 | 18,800 | 1.19 |
| Messages | 14,700 | 24,000 | 1.64 |
| Alarms | 22,600 | 33,900 | 1.50 |
| Atomic calls between objects | 9,700 | 10,000 | 1.02 |
| Values of 256 kB | 480 | 516 | 1.08 |

So SQL inserts have missed the goal of 1.3, as have calls and large values. With the last changes and 35 s of warming up, SQL made 13,900 a second and `02eea3b8` 12,100 just after it, which is 1.15. Nothing was timed on a quiet machine. On a crowded one, SQL made 7,400 a second and calls 6,900, with no run of `02eea3b8` beside them. With the client on the servers' three cores, where compiling takes most of the time, SQL made 1,240 before and 2,620 after, and large values 125 and 155.

## What limits it

The profile is flat. No line has over 0.8 µs, and the largest are Jackson's writing of a result and the first touches of an object. The same work takes about 14 µs in `HostCosts` and 19 in `peak`, where each pass begins with sockets and system calls that push it out of the cache. So longer passes should gain more than any one change here.

| Garbage that is left | B | What would remove it |
|---|--:|---|
| Results and events | 1,100 | A pool of buffers. A result passes the gate, a mailbox and a socket's queue, and may be shared by several readers and kept for a key, so each would have to give it back |
| Rows that move as their array in the cache grows | 500 | More room to spare, which costs heap for every room |
| The batch | 300 | A pool. The link and the log share its bytes |
| Dozens of small objects of 20 to 200 B | 3,400 | Merging them. ZGC's references take 8 bytes, so a merged object would be nearly as large as its parts |

## What was tried, and what was not

- **One object for a call** was the plan. A call still makes a `Request`, a `TurnRunner` with its queue, a `Turn`, a `CodeRun` and a `Response`. A run that has been abandoned may still use its `Turn`, and a call may have several runs, so those two cannot be the request.
- **A pool of runners** was not built. A load or a timer may still name a runner after its object has come to rest, and the gain would be 0.2 µs.
- **One parse for binding and fingerprint** was not built. It would gain 0.25 µs, and the fingerprint would have to follow every way in which a user's deserializer can move through the tokens. Its hash is stored, so it cannot be replaced by a faster one.
- **A writer of our own for rows' JSON** was not built, since it would be a second set of rules beside Jackson's.
- **A third to spare in the cache's arrays,** instead of a quarter, was built and removed.
- **Sampling hot objects sparsely from a window's start** was built and removed. The same samples decide when an object is invited to another region.
- **Counting commits once for each batch** was built and removed, since the counter then lags behind the answers.

## Three faults that the storms found

Each showed once the timing of turns had changed.

- The idle sweep took the state from an object whose hooks were busy, because nobody had called it. It now asks when its code last ran (`Activation.hasRunLately`).
- An effect that lacked only room for its result backed off as if it had failed, and effects whose hooks keep failing took the room first. It now looks once a second. 4 of 12 seeds failed before, and none after.
- Calls that waited behind a chain of short transactions were not always warned of the contention. They are now warned whenever the lock changes hands.

## The budget in CI

`RequestBudgetTest` sends bursts of writes and reads on 500 sockets to three nodes that run under `strace`. It reads their allocated bytes through JMX, and takes off what idle nodes do in the same time.

| | System calls | Garbage, kB |
|---|--:|--:|
| Three cores | 2.7 | 7.0 |
| Eight cores | 2.9 | 6.8 |
| Three cores, shared with the simulation | 2.8 | 7.2 |
| With a `yield` and an array of 1.5 kB put into each turn | 6.6 | 11.7 |
| The budget | 3.6 | 8.0 |

The budget holds today's figures, and not the 5 kB that are the goal. It does not cover HTTP. Freezing the edge while a burst is sent was meant to make the passes alike on every machine. It only added 0.5 calls and more noise.
