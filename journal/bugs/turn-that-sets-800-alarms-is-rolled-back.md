# A turn that set 800 alarms was rolled back

The tester of calls found it.

## How it showed

Alarms of 46 KB in all failed with "the turn wrote more than 16 MiB".

## Cause

Each alarm rewrites the table of alarms, and every write counted, also of the same key.

## Fix

A key counts only for its last write.

## Cost

A turn keeps a number for each key that it writes.

## Tests

`TurnOutputTest.aTurnSetsHundredsOfAlarms_theirTableCountsOnce`.
