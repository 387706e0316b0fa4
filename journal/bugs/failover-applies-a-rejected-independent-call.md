# A failover applies an independent call that was rejected

The tester of the second record found this.

## How it showed

A message's turn charged a card independently and was rejected. It noted "payment declined" by another independent call, and its host was killed before the rethrow. The card was topped up meanwhile. The next owner charged it, beside the saved note.

## Cause

When saved work fails on a recorded failure, `EarlierAttempts` runs it again and insists that the call runs anew. That was meant for turns that 0af4bc01 left half done, but it took in independent calls too.

## Fix

The recorded failure of an independent call is now final for clients, messages and alarms, and for their callees (`Work.keepsIndependentFailures`). A message ends with its failure, and an alarm gets new keys after a throw, so neither needs more.
A call tells its callee so in a new field, from format 4 on.

Hooks still insist. A hook is tried until it succeeds and keeps its keys, so it would otherwise fail for ever. Its fresh run follows a throw, as any further attempt does.

## Cost

Each call of an alarm or a message is three bytes longer. Until the format is 4, their callees still insist.

## Test

`IndependentFailuresTest` fails without the fix. The script is `turns/failover-applies-a-rejected-independent-call`.
