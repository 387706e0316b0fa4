# An independent read let a stranger block a key

The tester of connectors found it.

## How it showed

A public handler checked its sender by an independent call of a `@ReadOnly` method. A stranger's request got 401 and used up its key, so the partner's delivery got that 401 too.

## Cause

Every independent call of a turn that may write counted as one that may have changed its callee.

## Fix

If the caller's code says that the method only reads, the call is sent as one that may only read. If the callee runs other code and refuses that, it is made again as a write.

## Cost

None. Such a call no longer needs a saved notice.

## Tests

`TurnOutputTest.independentCallsOnlyRead_aRejectionSaysThatNothingWasApplied`.
