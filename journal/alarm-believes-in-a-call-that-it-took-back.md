# An alarm takes effect on a call that it has taken back

It was found by a tester who tried to break [the fix that lets fresh inputs add a call](alarm-never-sees-that-it-may-go-on.md). Before that fix, such an alarm failed in every attempt and charged nothing.

## How it showed

An alarm booked a seat, read that the wallet was empty, gave the seat back and threw. Then the wallet was filled. A further attempt was given the booking's old result, charged the wallet, and saved "booked" with no seat
(`checks/defects/alarm-believes-in-a-call-that-it-took-back.js`). It takes no fault. If the alarm ignores the result of the charge, it keeps failing and charges nothing.

## Cause

The run with fresh reads wants the charge while the undoing call is still awaited. Its rehearsal dies of the null that it gets for a receipt, and so shows nothing. The alarm had thrown an exception of its own, so `Replay.admit` sends the charge, and puts the fresh read into the log.
That run is then dropped for leaving out a call to an object that it has called. But the run that should bring back the first failure now finds the fresh read in the log, and returns.
`SubstitutionCheck.checked` only logs that, since [it defends no call that preceded a throw](alarm-cannot-give-up.md).

## What is open

No fix has been tried. A fresh run could be dropped before its new call if the rehearsal shows nothing and an awaited call goes to an object that the run has changed, as `Insistence.mayBeUndone` does for failures.
`models/replay.pml` cancels only after a timeout, and so misses this. Until then, return instead of throwing after you have undone a call.

## Tests

`FreshReadsTest.alarmGaveItsSeatBack…` is expected to fail, and the script exits with 1.
