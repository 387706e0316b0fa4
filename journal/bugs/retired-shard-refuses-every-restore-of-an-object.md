# `restore --object` refused every backup once a vouched shard had retired

It was a lead from reading [an earlier fix](object-restored-after-a-vouch-applies-a-key-twice.md), and no release had it.

## How it showed

A unit test showed it. A backup that was taken after the retirement did not count as part of the cluster's past, so the command would have demanded `--forget-keys`.

## Cause

The command compares the rounded term of every shard that there has been with the one in the backup, to see whether a `vouch` has come since. A backup listed only the shards that it copied, so a retired one counted as 0.

## Fix

A manifest also lists the terms of the retired shards.

## Cost

One more member in the manifest. It is empty in earlier backups.

## Test

`ManifestTest.aShardWasVouchedForAndHasRetired_aBackupSinceThenIsInThePast`.
