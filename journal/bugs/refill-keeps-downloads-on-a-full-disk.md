# A refill kept earlier downloads on a full disk

The tester of storage found it by reading the code of ac941e04.

## How it would show

A replica fetches a checkpoint, and the leader changes. It then needs room for its old table and for two downloads, where the documents ask for room for one. If the disk fills, the refill never ends.

## Cause

Each peer's partial download was kept until the replica followed the log, in case that peer led again.

## Fix

A download deletes the others as it begins, unless the disk has twice the room that it still needs. The pieces that wait to be written now also count against the node's budget for inboxes. Each group could keep 32 MiB of them.

## Cost

On a tight disk, a download starts afresh if an earlier leader returns.

## Test

`CheckpointDownloadTest`.
