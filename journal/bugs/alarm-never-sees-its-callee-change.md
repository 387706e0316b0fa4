# A failing alarm never sees a change in an object that it has read and then called

It was found by a tester who tried to break [the fix that lets an alarm give up](alarm-cannot-give-up.md). That fix did not cause it, but does not reach it.

## How it showed

There are two forms, and neither takes a fault (`checks/defects/alarm-never-sees-its-callee-change.js`).

- An alarm returned at once if its seat said "cancelled". Otherwise it booked that seat and charged a wallet, which rejected it. The seat was then cancelled, but the alarm kept failing. When the wallet was filled, it charged for the cancelled order.
  If it asks another object than the seat, it sees the cancellation. This form is older than the log of a turn's calls.
- An alarm booked a seat unless that was booked already, threw if the wallet was empty, and told a desk in `finally`. It went on failing after the wallet had been filled. Without the question to the seat it takes effect. It also did before [the log](call-chosen-by-the-clock-applies-twice.md).

## Cause

In both forms, the run with fresh reads leaves out the booking. `Replay.hasGivenUp` drops the first, because it has read the seat, whose answer may be due to that very booking. `Replay.admit` drops the second, because it takes the charge for a substitute.
Reads were either all old or all fresh, so no run had the old answer of the seat and the fresh one of the wallet.

## Fix

The first runs with fresh inputs now keep the old answers of objects that the turn has changed, and read only the others afresh (`RunInputs`). That mends the second form.

## Cost

A further attempt that fails may go through its calls up to six times, where it was four.

## What cannot be fixed

In the first form, the host sees a read whose answer has changed since the turn's own call to that object, and a run that now returns early. It sees just the same of an alarm that pays two accounts unless the first has been paid.
That one must be given the old answer, or the second account is never paid, and `FurtherAttemptsTest.freshInputsWouldMislead…` demands that. No rule can serve both.

The old answer gives an outcome that a single slow attempt could have had too: the seat was not cancelled when it was read and booked, and calls are no transaction.
Let the callee decide within the call that writes. Or catch the failure, set the alarm again and return.

## Tests

`FreshReadsTest.alarmHasUndoneNothing…` fails without the fix. `calleeIsCancelled…` is expected to fail, and the script exits with 1 for that form alone.
