# A failing alarm never sees a change in an object that it has read and then called

It was found by a tester who tried to break [the fix that lets an alarm give up](alarm-cannot-give-up.md). That fix did not cause it, but does not reach it.

## How it showed

There are two forms, and neither takes a fault (`checks/defects/alarm-never-sees-its-callee-change.js`).

- An alarm returned at once if its seat said "cancelled". Otherwise it booked that seat and charged a wallet, which rejected it. The seat was then cancelled, but the alarm kept failing. When the wallet was filled, it charged for the cancelled order.
  If it asks another object than the seat, it sees the cancellation. This form is older than the log of a turn's calls.
- An alarm booked a seat unless that was booked already, threw if the wallet was empty, and told a desk in `finally`. It went on failing after the wallet had been filled. Without the question to the seat it takes effect. It also did before [the log](call-chosen-by-the-clock-applies-twice.md).

## Cause

In both forms, the run with fresh reads leaves out the booking. `Replay.hasGivenUp` drops the first, because it has read the seat, whose answer may be due to that very booking. `Replay.admit` drops the second, because it takes the charge for a substitute.
Reads are either all old or all fresh, so no run has the old answer of the seat and the fresh one of the wallet.

## What is open

No fix has been tried. The second form might be mended by a run that keeps the old reads of objects that the turn has changed, and takes the others afresh.
In the first, the host cannot tell a cancellation from the effect of the turn's own call, and `FurtherAttemptsTest.freshInputsWouldMislead…` demands the old answer for the latter.
Until then, let the callee decide within the call that writes. Or catch the failure, set the alarm again and return.

## Tests

`FreshReadsTest.calleeIsCancelled…` and `alarmSkipsWhatIsDone…` are expected to fail, and the script exits with 1.
