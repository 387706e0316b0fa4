# A quarantine renewed an alarm's keys

The tester of calls named it as a lead.

## How it showed

An alarm made an independent call, and then timed out. Its object was quarantined before the next attempt, and the call was later applied again, although the alarm had never thrown.

## Cause

The quarantine's refusal counted as a throw, after which an alarm's calls are new ones.

## Fix

Only an attempt whose code has run renews the keys.

## Cost

None.

## Tests

`TurnOutputTest.aQuarantineComesBetweenTwoAttemptsAtAnAlarm_itsIndependentCallAppliesOnce`.
