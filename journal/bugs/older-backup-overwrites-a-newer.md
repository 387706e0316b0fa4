# An older backup overwrote a newer one, and both succeeded

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/older-backup-overwrites-a-newer.js`, a slow backup begins, a write is acknowledged, and a second backup to the same place succeeds. The first then ended and replaced the manifest, so the place lacked that write.

## Cause

The command looked for a manifest once, at its start, and wrote its own with a rename or a put that replaces.

## Fix

The manifest is created only if there is none. In a folder that is a hard link, or on a file system without links an exclusive empty file that is then replaced. On S3 it is a put with `If-None-Match: *`. The command reads the manifest back,
since the SDK may repeat a put that succeeded. The backup that loses deletes its files and exits with 1.

The command also looks just before the put. On a store that ignores the condition, that left two backups that end in the same moment, which [a claim now keeps apart](two-backups-end-in-the-same-moment.md).

## Cost

Two more requests to S3 for each backup.

## Tests

`OverlapTest`, with a folder and with S3Proxy. Its first case fails without the fix. The script exits with 0. No test reaches the file system without links, or the repeated put.
An independent review read the fix for repeated puts and for the loser's cleaning up, and found no fault.
