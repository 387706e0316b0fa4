# Turns with very many small writes cost their host its tenancy

A tester of the core suspected it, and it was then shown on ten free cores.

## How it showed

Four objects each put 370,000 small entries in one turn, which is within the limit of 16 MiB. Tenancies ended nine times in 25 s, and then a turn was stopped for its memory.
Writes to other objects waited for up to 2.4 s, and every answer was right. One such turn alone took 3.3 s, and ended no tenancy.

## What is open

The cause has not been traced, and no fix has been tried. A host puts each write of a turn into its cache on its event loop, and a shard applies a commit in one step. Either may keep a renewal waiting.
A limit on the number of a turn's writes would refuse turns that work today.

## Tests

`checks/defects/turn-with-many-small-writes-ends-a-tenancy.js` is expected to fail.
