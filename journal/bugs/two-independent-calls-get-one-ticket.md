# Two independent calls got one ticket

The tester of calls found it.

## How it showed

A callee drew a ticket and was then late. Its caller caught the timeout, and drew the same ticket.

## Cause

Like calls were counted over the whole transaction, and a callee that is late never reports its count.

## Fix

A callee [announces each independent call](../chained-keys.md#announced-calls) to the turns that wait for it, and they count it whether or not its answer comes. The first fix gave each turn keys of its own, and [paid twice after a failover](failover-pays-a-set-of-people-twice.md).

## Cost

It holds from format 4 on. The announcement travels with the check of the locks.

## Tests

`TurnOutputTest.aCalleesAnswerIsLost_itsCallerGetsAnotherTicket`, and the same for messages, alarms and hooks.
