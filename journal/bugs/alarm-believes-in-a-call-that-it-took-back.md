# An alarm took effect on a call that it had taken back

It was found by a tester who tried to break [the fix that lets fresh inputs add a call](alarm-never-sees-that-it-may-go-on.md). Before that fix, such an alarm failed in every attempt and charged nothing.

## How it showed

An alarm booked a seat, read that the wallet was empty, gave the seat back and threw. Then the wallet was filled. A further attempt was given the booking's old result, charged the wallet, and saved "booked" with no seat
(`checks/defects/alarm-believes-in-a-call-that-it-took-back.js`). It takes no fault. If the alarm ignores the result of the charge, it keeps failing and charges nothing.

## Cause

This is how it went before the fix. The run with fresh reads wants the charge while the undoing call is still awaited. Its rehearsal dies of the null that it gets for a receipt, and so shows nothing. The alarm had thrown an exception of its own, so `Replay.admit` sends the charge, and puts the fresh read into the log.
That run is then dropped for leaving out a call to an object that it has called. But the run that should bring back the first failure now finds the fresh read in the log, and returns.
`SubstitutionCheck.checked` only logs that, since [it defends no call that preceded a throw](alarm-cannot-give-up.md).

## Fix

A run with fresh inputs is now dropped before a new call if a call that it has yet to repeat may have undone another. That is any applied call to an object that an earlier one may have changed (`AppliedCalls.mayHaveUndoneAnother`).
So the charge is not sent, and the fresh read never gets into the log. The alarm keeps failing, and saves nothing false.

No rehearsal is asked. If the alarm gives the seat back on any exception, the invented null leads it to that very call, and the rehearsal seems to show that all is well.

At first the host looked only at the callees. It now looks at [all the objects that a call has reached](call-undone-through-another-object.md).

## Cost

The host cannot tell a second change to an object from one that undoes the first. So some alarms and hooks that used to recover now fail in every attempt, as described below.

## What cannot be fixed

A turn changes one object twice and throws, and fresh inputs would add a call before the second change. It fails in every attempt, even if it would have repeated both, as when the second is in `finally`.
No order of calls can serve it. The second change has been applied already, so the new call would come after it, while the code believes that it comes between the two. If the two calls take and release a lock, the new one would run without that lock.
Set the alarm again and return, instead of throwing.

## Tests

The first three cases of `FreshReadsTest.alarmGaveItsSeatBackAndTheWalletIsFilled…` fail without the fix, and the script exits with 0. `alarmCalledAnObjectTwice…` shows the cost, and is expected to fail.
