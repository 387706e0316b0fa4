# `now()` differed between runs after 256 readings

The testers of calls and of SQL each found it.

## How it showed

A turn stamped 300 rows, with `now()` or `DEFAULT CURRENT_TIMESTAMP`, and passed `now()` to a call. It always failed with "Is an argument random?".

## Cause

The journal kept 256 readings, because code that waits for the clock reads it without end.

## Fix

All readings are kept. After 256 different ones the clock moves in steps of 1 ms, and equal readings in a row take the room of one.

## Cost

Such a turn sees a coarser clock.

## Tests

`TurnOutputTest.aTurnHasReadTheClock300Times_itsNextReadingIsTheSameInEachRun`.
