# Two independent calls got one ticket

The tester of calls found it.

## How it showed

A callee drew a ticket and was then late. Its caller caught the timeout, and drew the same ticket.

## Cause

Like calls were counted over the whole transaction, and a callee that is late never reports its count.

## Fix

[Keys are chained](../chained-keys.md): each turn has keys of its own, and counts only its own calls.

## Cost

A retry that reaches the same independent call through another callee now makes a new call.

## Tests

`TurnOutputTest.aCalleesAnswerIsLost_itsCallerGetsAnotherTicket`, and the same for messages, alarms and hooks.
