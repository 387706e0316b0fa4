# Dead letters' ids were used again after a restore

The tester of the operator's tools found it by reading.

## How it showed

A `discard` that was made in the old cluster, and repeated in the restored one, took a new letter that nobody had seen.

## Cause

An object's last id goes back with the backup.

## Fix

Ids start at the generation's floor, as epochs do. The backup's letters keep theirs. No format changes, since an older host counts on from the last id.

## Cost

New ids in a restored cluster have 16 digits.

## Test

`DeadLettersTest.aDiscardIsRepeatedAfterARestore_itTakesNoLetterOfTheNewCluster`.
