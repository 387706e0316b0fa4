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

## What is open

- The check has not been run at its full size on free cores since.
- Other objects' writes waited for up to 4.2 and 7.7 s in those two runs. We did not trace that, but a shard still applies a commit in one step.
- A turn that calls other objects, or is called in a transaction, is still committed in one task.

## Tests

`StagedWritesTest` compares staged turns with ordinary ones, and `ColdTurnTest` fills its objects with such turns. `checks/defects/turn-with-many-small-writes-ends-a-tenancy.js` is the check on real processes.
