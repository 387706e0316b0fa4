# An alarm that had reported a timeout could not give up

It was found by a tester who tried to break [the fix for an undoing call that had timed out](undoing-call-that-timed-out-has-no-footprint.md), which had caused it.

## How it showed

An alarm made one call, reported the timeout of a second to a monitor, and threw. From its third attempt it left the second call out and returned, and was failed for that each time (`checks/defects/alarm-that-reports-a-timeout-cannot-give-up.js`).

## Cause

A call whose timeout the code has passed over counts as having reached any object. So it might have undone the first call, on which the attempt relied.

## Fix

Before an alarm is failed for that, it is rehearsed under the number of the attempt that made the call, with the same inputs. If it would make the call then, it leaves it out only because of `alarm.attempt()`, and so knows that it has been tried.
The call then counts as having reached only what it is known to have reached (`Replay.rehearseGivingUp`). An alarm that leaves it out because of its state or a fresh read still fails.

## What cannot be fixed

A tester showed the price (`checks/defects/last-attempt-relies-on-a-refunded-payment.js`, which is expected to fail). An alarm pays, has a desk refund the payment, and throws after that call has timed out. From its third attempt it ships the order anyway, and is not told of the refund.
That was so at d105f5d5, and whenever the timeout itself ended the attempt.

This alarm and the one above make the same calls and get the same answers. They differ only in what the silent callee has done, which it alone knows. The host can let both give up, or neither.
It lets them, because the code has chosen to end by the number of its attempts, and `CallFailed` has told it that the call may have been applied. The host logs a warning.

## Tests

`FurtherAttemptsTest.alarmHasPassedOverATimeout…` fails without the fix, and the script exits with 0. So do `reported-timeout-hides-a-refund` and `undoing-call-that-timed-out-has-no-footprint`, which show the other side.
