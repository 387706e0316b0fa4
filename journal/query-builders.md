# SQL for query builders

## The problem

Drizzle could not join two tables, because a row was an object and both tables had an `id`. A transaction that it rolled back kept its rows, because `SAVEPOINT` was refused.

## Rows

`queryArrays` gives what the runtime had all along: names, arrays and the count of changed rows. `query` still refuses two columns of one name, since it would have to drop one.

## Savepoints

| Option | Against |
|---|---|
| Only `savepoint(work)` | Kysely, Knex and jOOQ write the statements themselves, and `async` work cannot be nested safely in a callback |
| Only the statements | Every author would write the same `try` and `finally`, and TypeScript would pay two trips for each |
| A savepoint that also undoes cells, events and calls | A callee has already acted on a call, and every write of every turn would pay for the means to undo it |
| **The statements, with `savepoint(work)` on top of them** | It undoes only SQL, which the name `sql().savepoint` and the manual have to say |

Three things had to change underneath.

- SQLite commits when the outermost savepoint is released. So the turn's `BEGIN` now comes first. A connection tells being in a transaction from writing, and a turn that only reads in a savepoint saves nothing and keeps its connection.
- FTS5 keeps a setting that has been rolled back, and the connection would have used it in later turns. A connection with a virtual table is closed after a turn that has undone writes, as it already was after one that failed.
- A migration has no journal, so `ROLLBACK TO` would corrupt it. It still refuses savepoints. But `drizzle-kit` wraps a rebuilt table in `PRAGMA foreign_keys`, which was refused too. Migrations now ignore it.

`SqlStormTest` mixes random savepoints with its statements, and compares the results with plain SQLite while hosts die and objects move.

## Figures

One run each, on three cores of a busy machine. In Java, without a cluster, for indexed inserts in one turn:

| µs for each insert | 1,000 | 10,000 | 40,000 |
|---|--:|--:|--:|
| plain | 5.2 | 4.1 | 4.2 |
| each in a savepoint, all within another | 7.3 | 5.4 | 5.6 |
| the same by statements, with every second one undone | 7.8 | 6.2 | 5.6 |

The bookshop on `dev`, over HTTP, at the median: an order with 1, 100, 1,000 and 4,000 nested transactions took 2.8, 16, 94 and 1,020 ms. The last is slower than its share, which was not explained; the figures above rule out SQLite.
Its join of three tables took 4 ms for 41 rows, 27 ms for 2,500 and 167 ms for 10,000.

SQL inserts in `bench/kinds`, one pair of runs on a busy machine: 20,148 a second against 15,951 for 02eea3b8, which is 1.26 times and short of the goal of 1.3. Looking each page up once then cut the SQL layer from 31 to 28 µs in `SqlCosts`; `bench/kinds` was not run again.
That layer is about 30 of a call's 180 µs. A third of it is reading pages again, since a connection passes from object to object.
