# A caught SQL failure was saved half done

## How it showed

The tester of SQL found it. A failed `INSERT OR REPLACE` deleted the confirmed old row, or left its row out of an index. A failed `UPDATE` changed two of four rows.

## Cause

SQLite keeps a statement journal only if it sees, while compiling, that the statement may abort. It does not count a value that is too large, a `STRICT` type, a rowid's type or a virtual table's errors.

## Fix

`Connection.runOrUndo` puts every writing statement of a turn under a savepoint, and rolls back to it on any failure. `OR FAIL` still keeps the rows before a conflict: it is the one case in which SQLite counts the rows of a failed statement.

## Cost

Two more prepared statements for each write. FTS5 flushes at each savepoint, so a turn with many single inserts into such a table writes more segments.

## Tests

`SqlFailuresTest` compares random turns with an oracle that runs only the statements that succeeded.
