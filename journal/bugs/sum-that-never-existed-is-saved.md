# A sum that never existed was saved

The tester of calls found it.

## How it showed

"total 80" was saved for two purses that always held 100. Either a callee rejected with the sum and its caller saved that, or the sum went to an independent call.

## Cause

The turn had [lost a lock](turn-is-rejected-on-a-state-that-never-existed.md). The steps of a callee that throws are dropped, so no ballot asked for them, and an independent call left before any ballot.

## Fix

A callee checks its own steps before it reports a throw. Before an independent call, a turn checks all steps of the transaction, and that each of its callers still waits for it.

## Cost

An independent call takes one more round trip and one commit if it follows a call that writes, or if a callee makes it. Other independent calls cost what they did.

## Tests

`TurnOutputTest.aCalleeLosesALock_itsRejectionRestsOnOneState` and `aTurnLosesALock_itsIndependentCallRestsOnOneState`.
