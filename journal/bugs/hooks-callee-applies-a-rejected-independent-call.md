# A hook's callee applied an independent call that had been rejected

The tester of the third record found it.

## How it showed

`onEffect` called a shop, whose independent charge was rejected. The hook caught that and mailed "declined", and its host was killed. The retry charged the card. If the rejection took longer than the shop would wait, every retry asked again, and the hook never took effect (`hook-never-gets-past-a-slow-rejection`).

## Cause

A callee of a hook ran a failed call again whenever it threw, although the hook itself might catch that.

## Fix

A hook's callees first get the recorded failures, as those of a message do. Only if the hook then throws does it run again, and let them ask afresh.

## Cost

Such a hook runs once more in each attempt. It holds from format 4 on.

A hook that catches the failure, makes an independent call, and then throws an exception without that failure as its cause, never gets past it. That call may be a fallback, so asking afresh could pay twice. A hook's own calls already had that rule.

At first a failed call did not count if it had made an independent call itself, and its hook failed for ever (`rooms/hook-never-gets-past-an-audited-rejection`).

## Tests

`IndependentFailuresTest.hookCatchesItsCalleesRejection_thatStands`, and both scripts.
