# A conflict applied an independent call twice

The tester of calls found it.

## How it showed

One request lost a conflict, and charged twice. Its independent call passed the key of an effect, or a callee's `now()`.

## Cause

The root kept its own readings of the clock for its next attempt. Effects' keys were drawn at random, and a callee remembers nothing of an attempt.

## Fix

Effects' keys are derived as random ids are. Callees' readings reach the root with the check before each independent call, and the root gives them to its next attempt (`CalleeClocks`).

## Cost

Calls carry the readings of their transaction's callees, about 10 bytes each. Beyond 1 MiB no further ones are kept.

## Tests

`TurnOutputTest.aTurnLosesAConflict_whatItAndItsCalleesPassedOnStaysTheSame`.
