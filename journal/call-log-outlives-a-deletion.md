# The log of a half-done alarm outlives its object's deletion

One tester of replayed calls suspected it from reading, and another showed it. [The log of a turn's calls](call-chosen-by-the-clock-applies-twice.md) caused it.

## How it showed

An alarm read a secret from another object, made a call, and was rejected by a third. An operator deleted the alarm's object and the one with the secret. A later backup still had the secret
(`checks/defects/call-log-outlives-a-deletion.js`). If the alarm has taken effect before the deletion, nothing is left.

## Cause

The log's row begins with `f6`, and rows from `StateKeys.LASTING` up survive a deletion. The row is removed when its turn ends, but a deletion drops the alarm, so that turn never does.

## What is open

No fix has been tried. A deletion should remove the logs of alarms, and keep those of messages and hooks, which carry on. Their rows cannot be told apart by their keys.
The row can hold 2 MiB of answers, and stays until an alarm of the same name on the same object makes a call. No later turn is given it, since it names its turn's key.

## Tests

`RepeatedInputsTest.objectIsDeletedWhileItsAlarmIsHalfDone…` is expected to fail, and the script exits with 1.
