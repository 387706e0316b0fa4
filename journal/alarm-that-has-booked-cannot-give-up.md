# An alarm with two calls could not give up on the second after a timeout

It was found by a tester who tried to break [the fix for undoing calls that time out](undoing-call-that-timed-out-has-no-footprint.md), which had caused it.

## How it showed

An alarm booked a seat, and its payment timed out. From its third attempt on it told a monitor instead of paying, and got `key_reused` for ever (`checks/defects/alarm-that-has-booked-cannot-give-up.js`). It takes only a slow callee.

## Cause

Any unanswered call counted as one that may have undone another, once the alarm had been allowed to go another way.

## Fix

A call now counts so only if the code has gone on after its timeout, and has then thrown something else. The log has a mark of its own for that.

## Tests

`FurtherAttemptsTest.alarmRepeatsItsFirstCallAndGivesUp…` fails without the fix, and the script exits with 0.
