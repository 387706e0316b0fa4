# A callee's `now()` after a call gave a time from before it

The tester of the fixes to calls found it.

## How it showed

A callee read the clock in a `finally` block around each of three independent calls of 300 ms, and saved that they took 0, 0 and 370 ms. Such calls also aborted the transaction, so a turn with 80 of them timed out in every retry.

## Cause

A run that is cut short at a call still runs its `finally` blocks. The callee [forgot what those read](now-after-a-call-is-from-before-it.md), but only after it had reported the readings to its root. Its next run read another time, so the root aborted the transaction, and gave the early reading to the next attempt.

## Fix

While a call is wanted, `CallJournal.clockReadings` leaves out what was read after that call. This also holds for the readings that a call of the first format carries.

## Cost

None.

## Tests

`TurnOutputTest.aCalleesFinallyBlockReadsTheClock_itShowsTheTimeAfterTheCallAndAbortsNothing`.
