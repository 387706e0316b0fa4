# A new store with a fast clock refused writes for a day

The tester of storage found it on real processes, at ac941e04.

## How it showed

A store joined with its wall clock a day ahead, and was given shares. Their objects answered every fresh UUIDv7 with `key_expired`. Putting the clock right changed nothing, and draining the store spread the refusals to the whole region.

## Cause

A new shard's key clock started at its first leader's wall clock. The first transfer pinned it there, and a later one passed its horizon on as a refusal of all earlier keys, for good.

## Fix

- Raft's replies carry their sender's wall clock. A shard starts at a time that most of the clocks which its leader knows have reached, and goes back only if all of them say so.
- From format 4 on, a key clock that is far ahead goes back even after it has dropped results. That is the way back for a shard to which this has happened.
- Between the horizon and the time up to which results may be gone, a key is refused only if its object may have had it: each lease knows its newest key. So a used key stays refused, and a later one is taken.

## Cost

Two numbers on the leases that are written while such a doubt lasts. Results that a wrong clock has dropped do not come back.

## Tests

`WrongClockTest` has a first leader that is ahead, a later one that is behind, the way back, a transfer and a restore.
