# A host's speed and memory

## The problem

In `peak` each of three hosts gets about 35,000 calls a second for 170,000 objects, and has one loop. That loop could not keep up.
A counter also took 1,180 bytes, against an aim of 600.

`HostCosts` (among the tests of `io.tenure.host`) runs a real host against a stub of a shard, with 167,000 objects and calls that arrive
in bunches. Its *mix* is that of `peak`. The machine was shared, and the same code took up to half as long again on other cores. So
only figures in one table can be compared. Each range spans three rounds of 5 s.

| One loop, 24,000 calls/s | Before (`b5cadc4`) | After (`340955e`) | Before, again | After (`d72222c`) |
|---|---|---|---|---|
| A counter's write, µs | 18.6–20.0 | 12.0–13.5 | 21.5–23.7 | 11.5–15.8 |
| A call of the mix, µs | 31.4–31.8 | 21.5–24.4 | 33.3–34.9 | 21.8–27.0 |
| Live bytes for a counter | 1,130 | 578 | | |
| Live bytes for an object of the mix | 5,477 | 3,629 | | |
| Loads of state that had been in memory | 1,603 | 0 | 1,290 | 0 |

Bunches came every 0.5 ms, except in the second column, where they came every 1 ms: that favours it by about 0.5 µs.
Both sides have compact object headers, which are worth about 100 B of the old figure. **We aimed at 5 µs for a counter, and missed.**

## Where the time goes

A turn on one hot counter takes 1 to 2 µs, so we expected to find the rest in lambdas, builders and clock reads. It is in waiting for memory.
The profile's peaks are the first touch of each object: one read of a cold array took 0.8 µs. A write touches about ten such places, and
then allocates into memory that is cold too. Huge pages did not help (G1: 9.5–10.6 µs without, 9.8–10.2 with). So the way to save was to
have fewer objects, and to touch fewer of them.

| Was | Is |
|---|---|
| Two `TreeMap`s of `ByteString`s for each object: five objects an entry | a sorted array for each *stretch* of up to 32 keys, and one `byte[]` an entry |
| Each object kept its unapplied commits, to rebuild its cache from | a stretch knows its last batch, and stays until that is applied |
| A queue and a runner for each object | only while it has calls waiting |
| A `LinkedHashMap` and a `LinkedHashSet` reordered by every call | a time stamp. Eviction takes the stalest of eight |
| A lookup among the recent keys for each write, twice | none if the key is later than all of the object's others |
| A parser for each stored value | none for a `Json` or a `Long`, and one for a whole range |
| A chat's cache grew to 64 KiB, was emptied, and loaded again | beyond 16 KiB it drops the stretches that its last 16 turns did not use |

The tables and queues are our own, against our habit, because the saving is that an activation is its own link. The hash is salted, since
such a table has no trees to fall back on.

## What we did not do

- **Remember a read-only method's result until the next write.** `@ReadOnly` promises no writes, and not that the method ignores the clock.
- **Pass stored records through undecoded.** An older class may have written them, and a constructor may change them. It is right only for `Json`.
  So a history of 20 messages still costs about 11 µs to decode and 5 to encode, with everything in the cache.
- **Write ASCII strings by a faster path.** Built: 6.0–6.3 µs for those messages at best, against Jackson's 5.5.

## More cores

Even so, one loop would be 80% busy in `peak`, with nothing in hand for a collection. About half of that is the turns, which need
nothing of the loop. A [virtual thread for each](running-object-code.md#in-the-whole-system) costs too much in wake-ups. So turns
*overflow* to spare loops, one for every six cores, and only when enough of them are waiting to be worth a wake-up. A quiet host and a
single hot object never use them. They also let different objects' heavy code run side by side.

| The mix, 4 cores | Calls/s | CPU, µs a call | The host's loop is busy | Wait for it, p99, ms |
|---|---|---|---|---|
| No spare loop | 55,000 | 17–18 | 92–96% | 38–132, and refusals |
| Two; the loop keeps 0.25 ms of turns, and the rest go one by one | 55,000 | 19–23 | 69–82% | 0.3–1.2 |
| The same, with commits drafted on the turn's thread | 36,000 | 18–21 | 50–55% | 0.2–0.3 |
| Two; turns go by the handful, of 0.2 ms | 36,000 | 19–20 | 39–40% | 0.2 |

With their cores swapped, the last two took 17–22 and 28–30 µs, and both loops were about 52% busy: the cores differed as much as the code.
One by one lost because a spare loop that is faster than its feed sleeps after every turn. In `peak`, waking it was 8% of the loop's time.

What stays on the loop is 11 to 13 µs a call: finding the object, its keys, its cache and the output gate. That was too much. So we built the
other design too: **several whole hosts in a process**, each with its loop, its tenancies and a fixed share of the names (`Switchboard`).
They share nothing, and the protocol does not change. Full `peak` on 24 cores, 40 s, one run each:

| | The busiest loop | Host CPU, µs a request | Warm write p99 above the floor, ms |
|---|---|---|---|
| One loop | 84% | 25 | 130 |
| One loop and four spare ones, turns handed over one by one (`3e52dc4`) | 87% | 33 | 196 |
| **Three hosts** | 44% | 39 | 104; what was left of that was [compaction](applying.md#compaction-and-the-tail) |

The better hand-over of `340955e` got no valid run at full size, since other tenants took the machine's CPU. We removed the spare loops all the same:
at best they halve the loop's work, and whole hosts divide it by any number.

The price is at moderate load, where three loops wake for what one could do: 38 µs for a counter's write at 20,000 a second instead of 23. Three
tenancies would also have doubled the log entries. So a machine's loops send their batches on the same beat of its clock, and the shard waits 0.3 ms for the others.

## Long tasks

| | Then | Now |
|---|---|---|
| The table of activations grows | 14–17 ms, for a `LinkedHashMap` on its way to 500,000 | 1,024 tables, each of which grows alone |
| Idle objects go | 500 in one task | about 50, or those of one table |
| A shard cannot be reached | every activation was looked at, every 50 ms | only those with calls |
| A false alarm of the watchdog | the method went to side threads | [forgiven](running-object-code.md#how-it-works) |

Still long: dropping all objects of a tenancy that was lost, and of a heap that is crowded. So is the first second of a method that
the compiler has not seen: the loop fell up to 260 ms behind in the first round of each run, which the tables leave out.

## When to release

The least popular active objects of `peak` are called twice a minute, so one pause in seven is longer than 60 s. By our arithmetic
nearly 1% of all calls then pay for a cold start, which is enough to set the p99. A longer time for all would keep every object that was
called once, and those are 2,500 a second. So an object is kept for eight times its longest pause, between one minute and five. A claim
reads the last pause from the lease's newest key, so that a failover or a release does not start the learning again.

In two runs of `peak` of 40 s each, with `--idle-release=20s..5m`, no active object changed its epoch. One host of the second, which was badly
overloaded, made 7,300 key lookups and 57,000 loads for 3.1 million commits, set-up included. We did not find out which objects those
loads were for; a chat needs one whenever it is activated. In a small mix that was not overloaded there were none of either.
