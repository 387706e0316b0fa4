# A backup to S3 never ended on a slow link

Found by the tester of the operator's tools.

## How it showed

Behind a nearby proxy with a link of 8 Mbit/s, a backup of 60 MB sent 364 MB, and failed after 372 s.

## Cause

It sent up to 16 files of 4 MiB at once. Socket buffers took most of each, so the SDK's 30 s for an answer ran out while the bytes still moved.

## Fix

Uploads pass through a `TransferRoom`, as downloads from the cluster do. It lets only as many run together as end in 15 s. With 4 s, the tester of this fix saw a distant store get one file at a time (`operator/backup-to-a-distant-store-sends-one-file-at-a-time`).

A link that needs over 30 s for what the buffers hold of a single file, which is about 1 Mbit/s, would still fail.

## Cost

A backup begins with one upload at a time, and doubles that in each round.

## Tests

`BackupWriterTest`, and the script of this name.
