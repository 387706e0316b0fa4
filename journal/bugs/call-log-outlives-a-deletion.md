# The log of a half-done alarm outlives its object's deletion

One tester of replayed calls suspected it from reading, and another showed it. [The log of a turn's calls](call-chosen-by-the-clock-applies-twice.md) caused it.

## How it showed

An alarm read a secret from another object, made a call, and was rejected by a third. An operator deleted the alarm's object and the one with the secret. A later backup still had the secret
(`checks/defects/call-log-outlives-a-deletion.js`). If the alarm has taken effect before the deletion, nothing is left.

## Cause

The log's row began with `f6`, and rows from `StateKeys.LASTING` up survive a deletion. The row is removed when its turn ends, but a deletion drops the alarm, so that turn never does.

## Fix

The log of an alarm is now under `e0`, among the rows that a deletion removes. Those of messages and hooks stay under `f6`, since those turns carry on.

## Cost

The operator's view of an object's state lists the row, by its size alone. No release has written an alarm's log under `f6`, so such a row is not read.

## Tests

`RepeatedInputsTest.objectIsDeletedWhileItsAlarmIsHalfDone…` fails without the fix, and the script exits with 0.
