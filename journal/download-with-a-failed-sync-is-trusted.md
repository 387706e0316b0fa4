# A download whose sync had failed was resumed and trusted

## How it showed

It was found by reading. A replica could install a checkpoint of which a part was only in memory, and lose it with the next loss of power.

## Cause

After a failed sync, Linux keeps the pages in memory, marks them clean, and reports no error for the next sync. The next attempt kept the file, and the final check read it from memory.

## Fix

`PartialCheckpoint` notes how much of each file a successful sync has covered. A later attempt cuts each file back to that.

The log has a like case that is still open. It cuts its file back after a failed sync. If that fails too, or the process dies between the two, the next start may read entries from memory. That disk then counts as one that has lied about a sync.

## Cost

After a crash, up to 4 MiB of a download are fetched again. A download that the previous version began starts afresh.

## Tests

`PartialCheckpointTest`. With the old class, the second attempt kept the bytes that no sync had covered. No test makes the kernel drop pages.
