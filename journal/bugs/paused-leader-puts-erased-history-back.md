# A paused leader, or a bucket with versions, kept erased history

A tester found it in 0.4.0.

## How it showed

A leader was paused before it wrote a file, and wrote it after the next leader's purge. In a bucket that keeps versions, every replaced file stayed. `erase` exited with 0 both times.

## Cause

A purge counted from any pass, although nothing can fence a write that has begun. `S3Storage` knew nothing of versions. By reading, a deposed leader's header could also outlast its rows, and stop all later purges.

## Fix

A purge is settled only by [a pass that began after all earlier writers had stopped](../the-archive-belongs-to-the-cluster.md). Each pass deletes earlier versions. A header that lists missing rows is replaced by the copy that its last rewriter has left, or else deleted.

## Cost

A silent store keeps a purge open, and the archive is then read twice. A bucket loses the earlier versions of all of the archive's files.

## Test

`ArchiverTest.aDeposedLeaders…`, `S3DialectsTest`, the model `archive-writers.pml`, and the scripts `paused-leader-puts-erased-history-back` and `erase-leaves-the-history-in-a-versioned-bucket`.
