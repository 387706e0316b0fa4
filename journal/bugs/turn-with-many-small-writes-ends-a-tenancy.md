# Turns with very many small writes cost their host its tenancy

A tester of the core suspected it, and it was then shown on ten free cores.

## How it showed

Four objects each put 370,000 small entries in one turn, which is within the limit of 16 MiB. Tenancies ended nine times in 25 s, and then a turn was stopped for its memory.
Writes to other objects waited for up to 2.4 s, and every answer was right. One such turn alone took 3.3 s, and ended no tenancy.

## A cause at the host

The host's loop built such a commit, worked out its size and put each write into the cache, all in one task of about 0.8 s. Under a light load all loops share a thread, so four of them kept it from its renewals for longer than a tenancy lasts.

A turn with over 4,096 writes now has them put into a copy of the cache, a slice at a time (`StagedWrites`). The commit then only swaps the caches. We did not do this on the turn's own thread, since it would count towards the turn's time limit.
A limit on the number of writes would have refused turns that work.

With four such turns on one loop and a stub of a shard, a task waited for the loop for at most 3.7, 2.2 and 2.5 s before, and 0.4, 0.4 and 0.7 s after. The runs were made in turn, on three cores of an overloaded machine.

Three real nodes on those three cores then lost no tenancy in two runs. In one, four turns put 200,000 entries each. In the other, two put 370,000, and two more passed their time limit.
In four earlier runs the nodes were still warming up, and every turn passed its limit. We made no such run of the old code.

## The check at its full size

We ran it three times, on three and on seven cores of a machine whose load average was 60 to 80. One run had no warm-up. Each time all four turns passed their 5 s, so nothing was committed, and the case was not tried.
In a profile, about two thirds of the samples were in the insertion into the turn's sorted map of writes, probably from cache misses. Every write takes that path, so it was left.

To reach the commits, we then built nodes with a time limit of 30 s, and ran them without warm-up on four cores. The first run's `stalls.log` showed where the others wait.
The shard's leader stood still for 5.0 s, of which it had a core for 1.3 s, and its stack was in `BatchCheck`. The host's loop stood still for at most 0.4 s.
A host resends all of its unanswered batches each second, and the leader parses and checks each copy before it sees that it has that batch.

So we let the leader skip the check for copies of a batch of over 1 MiB (`f3b4ff04`). The machine's load average was 75 to 150 in these runs, and other work used the same cores at times.

| | Longest write to another object, in three runs | Tenancies that ended |
|---|---|---|
| Every copy is checked | 12.3, 7.8 and 3.6 s | none, but in the first run the host gave one up |
| Copies are not checked | 11.0, 5.6 and 5.6 s | two, in the first run |

That shows no gain, so it was taken out again. Resending large batches less often would also spare the encoding and the parsing. It was not tried, since it changes how soon a host recovers from a lost batch.

## What is open

- The unchanged check has not yet got as far as its commits, on cores that are free.
- A shard parses, checks and applies a commit in one step each, and the writes behind it wait. With too few cores that passes 10 s, or ends a tenancy.
- A turn that calls other objects, or is called in a transaction, is still committed in one task.

## Tests

`StagedWritesTest` compares staged turns with ordinary ones, and `ColdTurnTest` fills its objects with such turns. `checks/defects/turn-with-many-small-writes-ends-a-tenancy.js` is the check on real processes.
