# An object from another history passes its checks

It was found by reading.

## How it showed

- A cluster that was restored from a moment after a `vouch` took an object from before that `vouch` without `--forget-keys`.
- Two clusters had each erased a name once. `--forget-keys` then put the other's state under the erased name.
- `restore --object` put an object of a jurisdiction into a cluster that had none.

## Cause

Moments were compared only by their times, and erasures only by their counts. Only a whole restore demanded the backup's jurisdictions.

## Fix

`Manifest.isInThePastOf` compares the rounded terms of all shards, for moments as for backups. `ObjectRestorer` refuses another history's state for a name that was erased here, keeps this cluster's count of erasures, and demands the object's jurisdiction.

## Cost

A name that an ancestor has erased counts as erased here too.

## Test

`ManifestTest` and `DivergedCopyTest`.
