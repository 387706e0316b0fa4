# An alarm that was set to its own time charged twice

The second tester of the record found it.

## How it showed

An object set one alarm for its first bill at every write. The alarm's turn charged that bill independently, and gave way to a write that added a later bill. Its next attempt charged again.

## Cause

Setting an alarm always made a new entry, without the key from which those of its turn's calls follow.

## Fix

An alarm that keeps its name and its time keeps its key. Its failures are still counted afresh, so the number that renews the key after a throw now rises by itself.

## Cost

None.

## Tests

`TurnOutputTest.aHalfDoneAlarmIsSetToItsOwnTime_itsIndependentCallAppliesOnce`. `anAlarmThatThrowsIsSetToItsOwnTime_eachAttemptMakesANewCall` guards the renewal, and passes without the fix.
