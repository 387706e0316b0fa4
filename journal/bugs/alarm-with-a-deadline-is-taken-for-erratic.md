# An alarm that gave up by the machine's clock got `key_reused` for ever

It was found by a tester who tried to break [the mark for erratic turns](refused-substitute-is-sent-next-time.md), which had caused it.

## How it showed

An alarm's call timed out until a deadline by `Instant.now()` had passed. It then wanted to tell a monitor instead, and was refused in every attempt (`checks/defects/alarm-with-a-deadline-is-taken-for-erratic.js`). It takes no crash.

## Cause

Any turn that wanted another call with the same state was marked, although the order of a `Set.of` cannot change within one process.

## Fix

The log now names for each call the process that last made or repeated it, and only a refusal in another process marks the turn. Otherwise it is refused once, as it was before.
At first it named only the process of the latest new call. Another tester showed that this was wrong both ways (`deadline-long-after-a-move-is-taken-for-erratic.js` and `new-call-hides-a-change-of-process.js`).

## What cannot be fixed

If the deadline passes together with a failover, the host cannot tell such an alarm from an erratic one. Give up by `alarm.attempt()`, or catch `key_reused`.

## Tests

`FurtherAttemptsTest.alarmGivesUpByAClock…` fail without the fix, and the scripts exit with 0.
