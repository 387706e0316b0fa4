# A range read paid for all that had been deleted before it

A tester of the system's limits found it.

- **How it showed.** A turn that called `first(1)` and `remove` 3,000 times was stopped as a runaway, and three such calls quarantined its object. In a queue through which 3 million entries had passed, `first(1)` took 23 ms.
- **Causes.** Each range read copied all of the turn's writes in its range, and as many stored rows, into a sorted map. And the cache kept one empty stretch for every 32 entries that had ever been there. Each read visited them all, which also kept them from being trimmed.
- **Fix.** `RowReader` walks the cache and the writes side by side, and stops at its limit. It notes runs of deletions as `Holes`, which a later read passes in one step, and which a write splits. `StateCache` joins empty stretches that touch, after a deletion, a clear or a load. It never does so in a read, since a turn that has been given up may still be reading. A read that needs several loads doubles their size.
- **Cost.** A deletion that empties a stretch costs four lookups in a tree.
- **Tests.** `RowReaderTest` compares reads with a sorted map through clears, rollbacks and reloads. Six of its other cases bound the allocation, the cache's size and the number of loads, and failed before. The scripts are `limits/turn-that-takes-entries-one-by-one-is-quarantined` and `limits/queue-slows-with-every-entry-that-has-passed`.
