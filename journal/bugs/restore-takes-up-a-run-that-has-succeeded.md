# A restore takes up a run that has succeeded

A tester found it, before the release.

## How it showed

`restore --type` succeeded and was undone. The same command later said that the first run had not ended, and printed that run's moment, which lacked the writes in between.

## Cause

Only 16 objects were told that [a run had ended](undo-of-a-repeated-restore-loses-writes.md). The undo overwrote their records, and left that of an object which it did not have to change.

## Fix

Every object of the run is told.

## Cost

One more commit in each restored object.

## Test

`RepeatedCommandsTest.aRestoreHasSucceeded_andIsUndoneForAllButOneObject_theNextRunHasItsOwnMoment`.
