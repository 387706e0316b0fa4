# A key that an operator had used was refused to every caller

## How it showed

In [the check from outside](../checks/outside/RUNS.md) with security on, at 21586e2f, 11 fresh keys got a final `key_expired`. In the four that were traced, an operator's `DELETE` had used the same key on that object.

## Cause

[The fix for turning tokens on](turning-tokens-on-doubles-a-retry.md) refuses a caller's key if it has been used bare, that is, without a token. An operator's keys were always bare.

## Fix

At an edge that asks for tokens, the operator is a caller like any other, with a subject that no token can have. So an operator's retry is also refused, and not applied, when tokens were turned on or off in between.

## Cost

During a rolling upgrade from d105f5d5 with tokens on, an operator's `DELETE` that a new edge took is applied again if it is retried through an old edge. In the other direction the retry gets `key_expired`.

## Tests

`RetriedKeysTest.operatorHasUsedAKey_itIsStillNewToACaller`, which fails without the fix.
