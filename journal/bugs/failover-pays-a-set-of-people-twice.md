# A failover pays a set of people twice

The tester of the fixes to calls found it. It is still open.

## How it shows

A turn goes through a `Set`, and has one callee make an independent call for each member. Its host is lost. The retry makes the same calls in the order of another JVM, and six people get twelve payments.

## Cause

With [chained keys](../chained-keys.md), a callee's keys follow from how many calls of that method of that object came before. Another order gives a member another position, and so another key. The keys of 0.3.0 did not depend on the position.

## What was considered

These were compared on paper, and none was built.

| A callee's keys follow from | Why not |
|---|---|
| its arguments, in place of its position | A retry that passes the callee `now()`, or changed state, applies its independent calls twice. |
| the root's keys, as in 0.3.0 | [Two calls get one ticket](two-independent-calls-get-one-ticket.md) if a callee is late. |
| the root's keys, and how many answers were lost | A retry with other timeouts applies independent calls twice. |

## Tests

`TurnOutputTest.aRetryCallsACalleeInAnotherOrder_itsIndependentCallsApplyOnce_expectedToFail` asserts the four payments to two people.
