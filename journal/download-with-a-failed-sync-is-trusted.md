# A download whose sync had failed was resumed and trusted

## How it showed

It was found by reading. A replica could install a checkpoint of which a part was only in memory, and lose it with the next loss of power.

## Cause

After a failed sync, Linux keeps the pages in memory, marks them clean, and reports no error for the next sync. The next attempt kept the file, and the final check read it from memory.

## Fix

`PartialCheckpoint` notes how much of each file a successful sync has covered. A later attempt cuts each file back to that.

The log cuts its file back after a failed sync. If that fails too, or the sync that opens the log does, the process remembers the file (`FailedSyncs`), and writes it again before it next reads it.

One case is still open. If the process ends before that, and the machine does not, the next process may read entries from memory. A later loss of power then leaves an old disk, which the restart gate allows for.
To close it, every start would have to write each log's newest file again. A replica on a full disk could then no longer start and answer its peers' gates, on file systems that copy on write.

## Cost

After a crash, up to 4 MiB of a download are fetched again. A download that the previous version began starts afresh.

## Tests

`PartialCheckpointTest`. With the old class, the second attempt kept the bytes that no sync had covered. No test makes the kernel drop pages.

An independent review found no fault in the download, and added the fix of the log. `RaftLogTest.syncFailsAndSoDoesTheCutAfterIt_…` failed without it.
