# An effect that threw a timeout never ended

The tester of calls named it as a lead.

## How it showed

An effect that always threw `CallFailed` with the code `timeout` was run without end, and its hook heard nothing.

## Cause

Effects shared the rule of turns, for which an uncaught timeout is no failure.

## Fix

It counts as one of the effect's five attempts, like any other throw.

## Cost

None.

## Tests

`TurnOutputTest.anEffectAlwaysThrowsATimeout_itsHookHearsOfThat`.
