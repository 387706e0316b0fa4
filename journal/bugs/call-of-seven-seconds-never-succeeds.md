# A call of seven seconds never succeeded

The tester of calls found it.

## How it showed

A call with `within(9 s)` whose callee needed 7.4 s always timed out. As a message it blocked its channel.

## Cause

After 6.5 s the call was sent again and its first answer thrown away. Such a call has no record, so the copy began the work again.

## Fix

One object's call to another is not sent again while the callee's host lives.

## Cost

A call that is lost on a living link is not repeated within its 10 s, and times out.

## Tests

`TurnOutputTest.aCalleeNeedsSevenSeconds_itsCallSucceeds`.
