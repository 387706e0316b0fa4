# A download whose sync had failed was resumed and trusted

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. A replica could install a checkpoint of which a part was only in memory, and lose it with the next loss of power.

## Cause

After a failed sync, Linux keeps the pages in memory, marks them clean, and reports no error for the next sync. The next attempt kept the file, and the final check read it from memory.

## Fix

`PartialCheckpoint` notes how much of each file a successful sync has covered. A later attempt cuts each file back to that.

The log cuts its file back after a failed sync. That can fail too, and the pages outlast the process. So every start writes each log's newest file again (`UnsyncedPages`).
If it cannot, as on a full disk that copies on write, the replica still answers its peers' gates, but fails when its own gate opens, and tries again.

## Cost

After a crash, up to 4 MiB of a download are fetched again. A download that the previous version began starts afresh. Each start of a replica writes and syncs up to 16 MiB more. We did not measure that.

## Tests

`PartialCheckpointTest`. With the old class, the second attempt kept the bytes that no sync had covered. No test makes the kernel drop pages.

An independent review found no fault in the download, and added the fix of the log. `RaftLogTest.syncFailsAndSoDoesTheCutAfterIt_…` failed without it. The process then remembered the file, which left the case that it ends first. `RaftLogTest.anEarlierProcessMayHaveFailedToSync_…` failed before every start wrote it again.
