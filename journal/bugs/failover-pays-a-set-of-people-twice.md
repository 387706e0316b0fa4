# A failover paid a set of people twice

The tester of the fixes to calls found it. No release has it.

## How it showed

A turn went through a `Set`, and had one callee make an independent call for each member. Its host was lost. The retry made the same calls in the order of another JVM, and six people got twelve payments.

## Cause

The keys of independent calls were [chained](../chained-keys.md), so they followed from how many calls of the callee's method came before. Another order gave a member another position, and so another key.

## Fix

Independent calls have the keys of 0.3.0 again, which depend on no position. A callee [announces each call](../chained-keys.md#announced-calls) to the turns that wait for it, so that a late callee's calls are counted too.

## Cost

The check before an independent call carries that call's callee and key. It takes no further message.

## Tests

`TurnOutputTest.aRetryCallsACalleeInAnotherOrder_itsIndependentCallsApplyOnce` and `aRetryTakesAnotherWayToAnIndependentCall_itAppliesOnce`, and the model `tickets.pml`.
