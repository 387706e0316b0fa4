# A folder that was copied file by file stopped its replica

An independent reviewer of [another fix](replicas-differ-after-a-false-vouch.md) found it.

## How it showed

By reading, and then in a test. A replica's folder is copied while it runs, and an election falls between the copy of `meta/vote` and that of the table. Started on that copy, the replica said that its group had lost writes, and stopped for good. Nothing was lost.

## Cause

The replica took its saved term for a bound on the terms of the entries that its table had applied. The leader's entries of a later term then seemed to [contradict committed ones](replicas-differ-after-a-false-vouch.md).

## Fix

The table's index now rules out only terms that show the skip of a `vouch`. The note in `meta/committed` has its index and its term in one record, so it is still taken exactly.

## Cost

A replica whose table alone knows of a lost write does not notice the loss if no operator has vouched. That takes more old disks than the assumptions allow.

## Tests

`OldDiskTest.folderWasCopiedFileByFileAcrossAnElection_…` failed without the fix, with that message.
