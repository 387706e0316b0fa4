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

## Clearing it first

The tester of the keys of independent calls found that `clearAlarm` removed the key with the alarm. So did setting it to another time and back. An alarm now keeps its key if it ends a turn with the time that it began it with.

A turn that commits without the alarm has cancelled it, and a later one of that name and time is another. Remembering its key would be wrong: programs set alarms for `Instant.EPOCH` to mean "at once", and the next job's call would be taken for a repeat.

## In two calls

If one call of a transaction cleared the alarm and another set it, it counted as another, since the second call saw only what the first had left. The tester of the clock of retries found that.

A step that follows another now reads the stored alarms, and gives back their keys (`StepAlarms`), unless the transaction has deleted the object. That costs a load if they are not in the cache. `TurnOutputTest.twoCallsClearAndSetAHalfDoneAlarm_…` fails without it.

## Tests

`TurnOutputTest.aHalfDoneAlarmIsSetToItsOwnTime_itsIndependentCallAppliesOnce` and `aHalfDoneAlarmIsChangedAndSetBack_…`. `anAlarmThatThrowsIsSetToItsOwnTime_eachAttemptMakesANewCall` guards the renewal, and passes without the fix.
