# An alarm could not give up once one of its calls had been applied

It was found by a tester who tried to break [the log of a turn's calls](call-chosen-by-the-clock-applies-twice.md), which had caused it.

## How it showed

An alarm paid one account and was rejected by a second. From its third attempt on it only took the payment back, and got `key_reused` for that for ever. One that returned after a deadline never saw the deadline (`checks/defects/alarm-cannot-give-up.js`).

## Cause

The host held every attempt to the calls of all earlier ones, however those had ended.

## Fix

An attempt that was cut short by a crash, a move or a timeout still has to be reproduced, because its code cannot know of it. But code that throws knows that its calls stay done. The log now marks those calls, and the `SubstitutionCheck` no longer defends them.
A turn that makes other calls instead is logged. A run with fresh inputs may return without them too, unless it has called one of their callees, whose answer may be due to the very call that it leaves out.

An alarm may also [give up after nothing but timeouts](refused-substitute-is-sent-next-time.md#fix).

## Cost

A turn that chooses its callee by its own state, throws, and finds that state changed, now calls both, with a warning in the log. The host cannot tell it from one that gives up. A logged call has one more field, which an older host ignores.

## Tests

`FurtherAttemptsTest.alarmGivesUp…` fail without the fix, and the script exits with 0. `RepeatedInputsTest` demanded the refusal after a throw. It now demands that of an attempt that was cut short.

Another tester tried guards that read the callee, undoing before a throw, and a crash under code that catches nothing. [A refused substitute is sent next time](refused-substitute-is-sent-next-time.md), and [a change in a callee is never seen](alarm-never-sees-its-callee-change.md).
That tester also checked the replaced test, and found it true to the new rule, but not as strict as the old one. The old one was not wrong: `writeMakesATurnThatHasThrownChooseAnotherCallee…` now demands the second charge that it forbade, and does not check the warning.
So it records this fix's cost. Its companion for an attempt that was cut short passes only because its code catches `key_reused`.
