# Deleted SQL rows stayed in the stored pages, and so in backups

The manual admitted it.

## How it showed

After `DELETE`, the row's text was still among the object's stored rows. No statement showed it, but every later backup had it.

## Cause

There were four places. SQLite leaves deleted cells in a page, and copies of cells that it has moved. It leaves freed pages as they are, and only long runs of those were dropped.
A freed page that becomes the last overflow page of a new row keeps its old bytes behind that row. And a page is stored as a base and its changes, so the base kept whatever was overwritten later.

## Fix

- `UnusedBytes` finds the parts of each written page that the file format gives no meaning, and they are stored as zeros.
- A change that overwrites four bytes of data or more folds its page's chain.
- The rows of every page that a turn frees are deleted.
- An R*Tree's node is a blob that keeps old entries behind its last one. `RtreeNodes` overwrites those before the commit.

`PRAGMA secure_delete` was not used. With `ON`, each freed page is written, so a large deletion would exceed a turn's limits. `FAST` leaves freed pages alone. Neither reaches the chain.

Erasing uses only the room that the turn's own writes leave. The rest is left to [the sweep](../sweeping-sql-pages.md).

The tester of this fix showed two ways in which it still failed turns. A callee's erasing used up the room of its whole transaction (`erasing-fails-a-turn-that-calls`), so a callee now spends at most 64 KiB on it, [beyond its limits](erasing-adds-up-over-a-turns-calls.md). And each freed page was fetched from a distant store by itself (`erasing-fetches-each-freed-page`), so that now stops after a second.

## Cost

Speed. An `UPDATE` or `DELETE` now writes each changed page whole, which is up to 4 KiB where it was tens of bytes. A counter that changes in up to three bytes is spared.
An insert that moves an index's cells between pages folds those too. By `SqlCosts`, an indexed insert commits 437 bytes instead of 436 in a table of 60 rows, and 1,467 instead of 986 in one of 200,000.
So the bound in `SqlApiTest.anIndexedInsert_writesFewBytes` rose from 700 to 1,100 bytes, where it measures 994. We took the parts out one at a time to see what the 340 bytes buy:

| That test's insert, with | Bytes |
|---|---|
| no erasing | 654 |
| unused bytes stored as zeros | 637 |
| that, and a fold whenever a change removes data | 994 |

So the folds cost all of it. When an insert splits or balances pages, their chains keep copies of the cells that have moved away. A later `DELETE` writes only the page where the cell is by then, so without the fold a copy of a deleted row would stay for good.
Leaving those folds to the sweep would write the same bytes later, and an alarm besides. The bound therefore stays at 1,100.

## What is left

- FTS5 kept the words of deleted rows in its index, until [that was mended too](fts5-keeps-deleted-words.md).
- Up to three adjacent bytes can stay between two cells, or in a chain.
- A database of an earlier release is swept only once it is written, and its R*Trees' nodes only as they change.

## Tests

`SqlErasureTest`. Its random cases check that exactly the remaining rows' texts are stored, and that a copy of the stored rows is sound and whole. `SqlMigrationTest` has the sweep's alarm on simulated hosts, through a restart.
