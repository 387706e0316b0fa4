# An alarm failed for ever if fresh inputs added a call before an applied one

It was found by a tester who tried to break [the log of a turn's reads](alarm-forgets-what-it-read.md), which had caused it.

## How it showed

An alarm paid the accounts that were ready, and threw if one was not. When the first became ready after the second had been paid, it was never paid. A call in `finally` had the same effect (`checks/defects/alarm-never-sees-that-it-may-go-on.js`).

## Cause

A run with fresh inputs was dropped at its first new call, even if all the applied calls would have followed.

## Fix

Such a run is now rehearsed like any other, and dropped if that shows it to leave out an applied call. Otherwise the call is sent, and its inputs join those in the log.
At first the call was sent even if the rehearsal showed nothing, which [booked fees several times](alarm-that-throws-books-in-every-attempt.md).

## Tests

`FurtherAttemptsTest.freshInputsAddACall…` fails without the fix, and `freshInputsWouldMislead…` shows its limit. The script exits with 0.

Another tester let fresh reads skip an applied call. An alarm that had undone a call [took effect on it until a later fix](alarm-believes-in-a-call-that-it-took-back.md), and one that skips what is done [still fails for ever](alarm-never-sees-its-callee-change.md).
Twelve alarms that chose their callees by the clock and by reads were backed up while they ran, and restored. Each turn's calls applied once, and so did those of an alarm that was half done.
