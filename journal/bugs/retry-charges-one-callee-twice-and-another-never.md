# A retry charged one callee twice, and another never

The tester of the keys of independent calls found it.

## How it showed

Several callees made the same independent call, whose method went by `callingObject()`. A retry in another order gave one callee the other's recorded answer.

## Cause

The key left out the calling object, as in 0.3.0.

## Fix

Work of format 4 puts that object into the key.

## Cost

A retry that reaches the call through another callee makes a new call.

## Tests

`TurnOutputTest.aRetryHasAnotherCalleeMakeALikeCall_thatGetsItsOwnAnswer`.
