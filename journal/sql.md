# A SQLite database for every object

## The problem

A tracker with 50,000 issues needed two million rows of hand-made indexes, and still had no good search. SQL had to be part of the turn's transaction, and to cost other objects nothing.

## Which SQLite

A spike outside Tenure compared three. The system's library, through the foreign function API, took 5 to 9 µs for an insert. `sqlite-jdbc` was as quick, but needs a piece of C for a VFS, and its memory cannot be limited.
`sqlite4j`, which is WebAssembly, took 37 to 61 µs. We use the system's.

## Changes, not pages

A page is a base row and a chain of differences in the following rows. A store therefore needs no new operation, and no format has to be waited for. `SqlCosts` gave these sizes for the commit of one insert of 120 bytes with one random index:

| Rows for a page, at most | 60 rows in each table | 100,000 rows |
|---|--:|--:|
| 1: whole pages, without their zeros (commit 6e343cc8) | 2,799 | 7,045 |
| 8 | 648 | 1,378 |
| **24** | 436 | 966 |
| 48 | 320 | 822 |

Point queries over 1,000 objects took 12, 12, 14 and 28 µs in the same order, on a machine so busy that repeats differed twofold. We chose 24. Large tables miss the aim of 700 bytes, probably because a split of an index page rewrites its siblings.

One log row for each commit, as in a write-ahead log, was not built. In a large table nearly every insert touches another index page, so each checkpoint would write about one whole page for each insert.

## Connections belong to no object

An idle connection takes 23 KB at best, and opening one takes 44 to 300 µs. So neither keeping one for each object nor keeping only the recent objects' would do for 5,000 busy objects.
Instead, databases with the same schema take turns on one connection. To SQLite that looks like another process having changed the file, which it is built for.

- A random stamp in the object's state says whether a connection's pages are still right. No path that drops writes, such as an aborted step, has to tell anybody.
- FTS5 keeps its settings, and the planner its statistics, outside the page cache. Both are part of the fingerprint that decides who may share.
- A connection is closed after any failed callback. In the spike, one that was only rolled back after a missed page silently corrupted FTS5's totals.
- The price is that a query reads its pages from the object's rows again whenever the connection last served another object. A point query took 2 to 4 µs on one object, and 23 to 28 µs over 5,000.
  The profile showed waits for memory. Touching a page's rows together beforehand brought that to 14 to 20 µs. What is left makes three small objects for each row, and is the next thing to remove.
- After a migration of tables that have data, root pages differ, and those objects share nothing. They then rely on 64 MiB of recent connections.

## Migrations

A migration has a commit of its own, so a call that only reads, throws, or runs again does not repeat it. One that changes over 512 pages stages them in earlier commits, under a random number that only the last commit makes valid.
Writing only beyond the old end of the file would have been enough for an index, but not for an `UPDATE` of every row. A page that was staged keeps its old rows until it is next written.

The first version asked whether its object was still wanted only when it loaded or staged a page. An endless query would have kept a rollback of the code away for an hour. It now asks about every two million instructions.

## Limits

- SQLite's heap limit is for the whole process, so one object could fail another's statement. An allocator in Java counts for each connection.
- A full stack ends the JVM if it happens in C. A method that walks a cycle of parents, with a query at each level, would get there. So a statement starts only with half of the stack left, the allocator refuses deep recursion, and
  the number of blocks is limited, which bounds the depth of an FTS5 query. The two checks of the stack need `dl_iterate_phdr`, and so are absent on macOS.
- A function that ignores interrupts needed nothing new: the watchdog leaves it its thread, as with any turn.

## What failed

- Reading ahead by the last load's use, as for maps, did not help `PRAGMA quick_check`, which walks backwards and jumps between interior pages and leaves. It now goes by how many recently read pages lie near the miss.
- At first every host loaded SQLite, and could not start without it, because hosts initialise all of the runtime's classes beforehand. A unit test of the detection passed. Starting a real node without the library showed it, and the test now starts a JVM.

## Figures

[docs/sql.md](../docs/sql.md#figures) has most of them. Inserts and point queries were [measured again](figures-of-0.3.0.md#second-set-growing-sql-and-memory) on a quiet machine. In the first runs, which are described here, Tenure made 5,100 inserts a second and workerd 1,350. The machine's load was about 45 on 32 cores, and the nodes and their client had three of those.

- **Inserts.** One round of `bench/peers`. Tenure took 484 µs of CPU for each insert over its three replicas, and workerd 1,095. Tenure's 1,024 clients are a setting for four free cores, and 32,759 of their attempts failed. The tool counts those over the whole job, but writes over ten seconds. In a second, unfinished run, about 230 failed in a second, and 99% of those were 429s.
  Workerd used only 1.5 cores. So the ratio is 3.8 by rate and 2.3 by CPU, and a run on four quiet cores is still owed. Tenure's round took about 200 s instead of 80, for a reason that was not found.
  In another run, cold nodes created only 376 databases a second.
- **Point queries.** 80,000 `select`s and 80,000 `get`s of the mill's `OrderBook` took turns, and the nodes' CPU was divided by the calls. Over 5,000 objects the ratios were 1.97 on cold code, and then 1.60, 1.35, 1.64 and 1.24, some under a profiler. The requirement of 1.3 is met only on one object.
- **Dormant.** Five million rows in 263,824 pages, which the stores had in the page cache. Each of twelve queries followed a release, and made four loads. The median was 27 ms.
- **Memory.** The growth of the live heap of the node that hosted 5,000 objects, which was also their edge and store. It includes the records of recent keys. Objects without SQL have no new field for it.
- **Migration.** The index added 26,718 pages. Meanwhile 100 writes a second to other objects had a p99 of 51 ms, against 29 before.
- **The tracker** took 89 s for 50,000 issues of 66 words in one object. A page then took 4 to 8 ms, and a search for a rare word 7 to 12 ms, but the first of each kind took up to 640 ms.
