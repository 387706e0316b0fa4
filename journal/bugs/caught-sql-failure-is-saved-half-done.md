# A caught SQL failure was saved half done

## How it showed

The tester of SQL found it. A failed `INSERT OR REPLACE` deleted the confirmed old row, or left its row out of an index. A failed `UPDATE` changed two of four rows.

## Cause

SQLite keeps a statement journal only if it sees, while compiling, that the statement may abort. It does not count a value that is too large, a `STRICT` type, a rowid's type or a virtual table's errors.

## Fix

`Connection.runOrUndo` puts every writing statement of a turn under a savepoint, and rolls back to it on any failure. `OR FAIL` still keeps the rows before a conflict: it is the one case in which SQLite counts the rows of a failed statement.

## Cost

Two more prepared statements for each write. FTS5 flushes at each savepoint, so a turn with many single inserts into such a table writes more segments.

| 2,000 rows into FTS5, in one turn | Without the savepoint | With it |
|---|---|---|
| One statement each, on a cluster (the tester of the record, one run) | 1.6 s | 5.4 s |
| One statement each, 30 words of 256, in one process (best of 4) | 74 ms | 112 to 164 ms |
| The same rows in one statement | 45 ms | 45 ms |

So a turn that was within a third of its 5 s can now pass them, and should insert its rows with one statement. The tester also measured 4.6 s against 1.2 s for two updates of 7,500 pages.

The flush is what makes the undoing right: FTS5 can roll back only by dropping all that it holds in memory. Two ways around it were rejected on paper. With one savepoint for many statements, a failure has to repeat the earlier ones, which `random()` makes wrong. With none, a failed FTS5 statement has to fail its turn, though the code catches it.

## Tests

`SqlFailuresTest` compares random turns with an oracle that runs only the statements that succeeded.
