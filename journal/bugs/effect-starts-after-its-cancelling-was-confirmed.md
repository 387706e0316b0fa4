# An effect started after its cancelling was confirmed

The tester of calls found it.

## How it showed

A callee cancelled an effect, the client got `true`, and the root's node was killed. The effect's next attempt began a second later.

## Cause

The client is answered when the root decides, but the effect was stopped only when the verdict arrived.

## Fix

No effect of an object begins while it has promised a commit that cancels one. A run that waits for its thread or its process asks again just before it begins.

## Cost

The object's other effects do not begin until the verdict either.

## Tests

`CancelledEffectsTest.theVerdictOnACancellingIsLate_theEffectDoesNotBeginMeanwhile`.
