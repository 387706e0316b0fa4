# An alarm with two calls could not give up on the second after a timeout

It was found by a tester who tried to break [the fix for undoing calls that time out](undoing-call-that-timed-out-has-no-footprint.md), which had caused it.

## How it showed

An alarm booked a seat, and its payment timed out. From its third attempt on it told a monitor instead of paying, and got `key_reused` for ever (`checks/defects/alarm-that-has-booked-cannot-give-up.js`). It takes only a slow callee.

## Cause

Any unanswered call counted as one that may have undone another, once the alarm had been allowed to go another way.

## Fix

A call now counts so only if the code has caught its timeout and thrown, and a rehearsal shows that it would have thrown after a success too. The log has a mark of its own for that.
The same tester showed that less would not do: an alarm may throw something else *because of* the timeout, or may never get to see it.

## Tests

`FurtherAttemptsTest.alarmRepeatsItsFirstCallAndGivesUp…` and `alarmThrowsSomethingElse…` fail without the fix, and the script exits with 0.
