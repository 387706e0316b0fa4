# Three failed starts set a sound log aside

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. A replica that could not delete an unfinished checkpoint threw its log away.

## Cause

JRaft does not say why it will not start, so three refusals in a row were taken for damage.

## Fix

A refusal now leads to [an examination of the files](damaged-tables-discard-sound-logs.md). If that finds them sound, the replica keeps its log and tries again, however often it takes.

## Cost

Such a replica stays down, and says so, until the obstacle is removed.

## Tests

`DerivedDataTest.startFailsAgainAndAgain_theSoundLogStays`, which failed without the fix.
