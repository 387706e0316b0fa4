# A store flushes again once a full disk has room

A test that failed a table's writes at random steps, and opened it again after each failure, found this.

## How it showed

Two flushes met a full disk within five seconds, and the first one's table was closed in between. The process's only flush thread then hung for good, so no table could flush or make a checkpoint until the node was killed. Even `Runtime.halt` did not end the process.

## Cause

All tables shared one `SstFileManager`, to limit how fast files are deleted. It also has a thread that tries every five seconds to recover the databases that have run out of space, and ends when it finds none.
Closing a table emptied its list while it slept. The next failing flush added itself to the list, and waited for that thread to end, with its database's mutex held. The thread woke, found work, and waited for that mutex.

## Fix

Each database has a manager of its own, as is RocksDB's default. A sorted run that fails before its commit also deletes its files at once. They used to go only after the table had been opened again, which needs space.

## Cost

One idle thread for each table. The limit of 256 MiB/s on deletions now holds for each table, and not for the node. We did not measure what that does to the logs' syncs.

## Tests

`FullDiskTest` hangs without the first fix, and `SortedRunTest.aRunFailsBeforeItIsCommitted_itGivesItsSpaceBackAtOnce` fails without the second.
