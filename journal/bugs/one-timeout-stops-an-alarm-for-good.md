# One caught timeout stopped an alarm for good

It was found by a tester who tried to break [the log of a turn's failures](turn-forgets-that-it-cancelled.md), which had caused it.

## How it showed

An alarm paid two accounts, kept their receipts, noted one timeout, and threw at the end. Every further attempt was given that timeout (`checks/defects/one-timeout-stops-an-alarm-for-good.js`).

## Cause

The rehearsal died of the null that it was given for a receipt. That was taken to mean that the second call would not follow.

## Fix

At first a turn got the real answer if its rehearsal showed nothing. The rehearsal is now [given the real receipt](alarm-that-throws-books-in-every-attempt.md), and [has to show the later calls](alarm-that-collects-failures-never-recovers.md).

## Tests

`FurtherAttemptsTest.alarmNotesATimeout…` fails without the fix. The script exits with 0.

Another tester read this change, and saw no way to break it beyond its cost. A run with fresh reads [lacked its guard](alarm-believes-in-a-call-that-it-took-back.md) for calls that were undone.
