# A key that an operator had used was refused to every caller

## How it showed

In [the check from outside](../outside-runs.md) with security on, at 21586e2f, 11 fresh keys got a final `key_expired`. In the four that were traced, an operator's `DELETE` had used the same key on that object.

## Cause

[The fix for turning tokens on](turning-tokens-on-doubles-a-retry.md) refuses a caller's key if it has been used bare, that is, without a token. An operator's keys were always bare.

## Fix

A bare key that an operator has used does not count against a caller.

The first fix gave an operator's keys a scope of their own, which [doubled a `DELETE` in a rolling upgrade](upgrade-doubles-an-operators-delete.md). That entry describes what replaced it, and the cost.

## Tests

`RetriedKeysTest.operatorHasUsedAKey_itIsStillNewToACaller`, which fails without the fix.
