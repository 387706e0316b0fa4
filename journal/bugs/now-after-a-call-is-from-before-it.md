# `now()` after a call gave a time from before it

The tester of calls found it.

## How it showed

A turn read the clock in a `finally` block around a call of 2 s, and found that no time had passed.

## Cause

The run that is cut short at the call still runs its `finally` blocks, and the journal kept what they read.

## Fix

Only readings that came before a call are kept (`TurnClock`).

## Cost

None.

## Tests

`TurnOutputTest.aFinallyBlockReadsTheClock_itShowsTheTimeAfterTheCall`.
