# Idempotency

## The problem

A key's record commits with the write, so that a retry anywhere gets the first result. But at 240,000
writes a second an hour's keys do not fit in hosts' memory, and cannot be loaded with an object. Somebody has to
look in storage, and nearly every look finds nothing.

## Options

1. **Storage checks as it commits.** The host runs the turn on the guess that the key is new, and all three
   replicas look it up as they apply it. If the guess was wrong, later turns have already built on it, so the host
   must drop what it has. Built in commit `40f53e4`, where a wrong guess fences the whole tenancy.
2. **The host asks first.** Only the leader looks, and nothing is undone. It costs a trip to the leader before the
   turn, though the lookups of waiting calls overlap.
3. **The host asks first, unless it can tell.** A UUIDv7 carries its time. The lease holds the latest time of any
   key that the object has stored, and the host remembers the keys of the last 2 s. A key that is later than the
   one and not among the others is new, for certain. A client whose clock is off only causes lookups. Other keys
   fall back on 2. This is commit `817b123`.

Keyed writes to 50,000 counters, 20,000 a second, roles in separate processes. Three alternating runs of each:

| | Keys | CPU per write, µs | p50 above the floor, ms |
|---|---|---|---|
| Storage checks | UUIDv7 | 495, 485, 525 | 4.9, 4.8, 5.1 |
| Host asks, unless it can tell | UUIDv7 | 481, 492, 519 | 4.8, 4.9, 5.6 |
| Storage checks | opaque | 509, 514, 516 | 5.0, 5.1, 5.0 |
| Host asks | opaque | 606, 611, 591 | 6.9, 5.4, 5.4 |

## The choice

We expected three lookups a write to be the dear design, and were wrong: with UUIDv7 keys there is no difference,
and with opaque keys asking first costs 18% *more*. A lookup that a Bloom filter answers is cheap; a message is not.

We kept asking first all the same. A repeat is what keys are for, and repeats come in thousands right after a
failover. There, each costs one lookup, while in the other design it costs a reload and fails the calls behind
it. A client could also cause that at will. The runs had no repeats, and at most a million keys, all in memory,
so they say nothing of that, nor of an hour's keys on disk. Batching the lookups should win back much of the 18%.

## Forgetting

Results are stored in order of time, so one range deletion expires them for a whole shard. ([Their files are dropped whole](expiring-rows.md).) A UUIDv7 older than
the shard's *horizon* is then refused by its time alone. Any other key leaves an 8-byte mark for good, by which
it is refused.

The horizon follows a *key clock* that is kept in the log. Getting that right took three tries:

1. *It follows the leader's wall clock, but no further than monotonic time allows since it was first set.* The simulation
   found a shard whose very first leader was a day ahead. It refused every client's key until that day came. So
   the clock may go back, as long as nothing has been forgotten.
2. A clock that had gone back could then leap forward again, over keys recorded meanwhile.
3. So could one that had merely stood still while wall clocks were behind: `torture` saw results expire after 36 s
   of a 40 s window. Now each step is short, and no longer than the monotonic time since the last.

The price is that lost time is never made up: after an outage of a day, the key clock is a day behind for good, and every
fresh UUIDv7 seems to come from the future. [Four wrong answers](wrong-answers.md) says how such keys are now filed.

## What else is recorded

Rejections and failures are recorded like results, and so is a `cas` that changed nothing. Otherwise a client could
be told "not applied", and a delayed copy of the same call could then succeed. For the same reason an edge gives
every unkeyed write a key of its own.
