# A 404 for a delete, or a listing that began too early, stopped the archive

A tester found it in 0.4.0.

## How it showed

On a store that answers 404 to the delete of a missing file, one lost answer stopped a shard's history for good. On one that ignores `start-after`, `export` never ended. By reading, a folder's listing also passed over `shard-10` after `shard-1`.

## Cause

The 404 counted as a failure, and `LogWriter` deleted before it wrote. No listing checked that it had moved on. `FolderStorage` compared folders' names without their slash.

## Fix

A missing file counts as deleted, and replaced files go after the delivery. A listing drops what comes too early, and fails if the store does not continue it. A folder sorts with its slash.

## Cost

A store that ignores `start-after` is read from the start of the folder for each listing.

## Test

`S3DialectsTest`, `FolderStorageTest`, `ArchiverTest.thePlaceRefusesEveryDelete_…`, and the scripts `one-lost-answer-stops-the-archive` and `export-never-ends-where-start-after-is-ignored`.
