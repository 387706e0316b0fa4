# An undoing call that had timed out had no footprint

It was found by a tester who tried to break [the footprints of calls](call-undone-through-another-object.md).

## How it showed

An alarm booked a seat, had a desk give it back, passed over that call's timeout, and threw. A write changed its state, and it saved "done" with no seat (`checks/defects/undoing-call-that-timed-out-has-no-footprint.js`).

## Cause

Only a reply tells a footprint. Without one, the call counted as having changed the desk alone.

## Fix

Until it has a final answer, a call whose timeout the code has passed over, before it threw, counts as having reached any object.

## Cost

A turn that passes over a timeout, throws, and later leaves out that call while it repeats an earlier one, fails in every attempt. If it lets the timeout end its attempt, or goes by `alarm.attempt()`, it may still leave the call out.

## Tests

`FreshReadsTest.deskGaveTheSeatBackAndItsAnswerWasLost…` fails without the fix, and the script exits with 0.

A reviewer found that no test needed one part of the fix: a turn does not insist on a rejected call if it would then leave out a call that has timed out. Without it, a wallet is charged for a seat that was given back. `FreshReadsTest.deskGaveTheSeatBackUnheard…` now shows that.

Another tester had the alarm report the timeout to a monitor, and return after a success (`checks/defects/reported-timeout-hides-a-refund.js`). A timeout that is followed by another call that writes now counts too, and is the second case of that test.
A third tester showed its price: an alarm that has made one call, reports the timeout of a second and throws, [could not then give up](alarm-that-reports-a-timeout-cannot-give-up.md). That is mended.
