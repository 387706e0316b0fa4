# A turn was rejected on a state that never existed

The tester of calls found it.

## How it showed

Two purses always held 100 between them. A turn that locked both answered "the purses hold only 80" in 264 of 853 calls, and 179 of 293 such messages became dead letters.

## Cause

An older turn takes a younger one's lock without telling it. Only the ballot found that out, and only a turn that returned held one.

## Fix

Before a throw counts, the turn asks the objects in which it has steps whether they still have them (`LockCheck`). If one has not, the turn starts afresh. As with a vote, the answer is confirmed by storage, so a replaced owner cannot give it. The question needs format 4.

## Cost

A turn that throws after a call that writes takes one more round trip and one commit of the callee's shard, and keeps its locks for that long.

## What was tried

The first model broke `TRUE_OUTPUT` with the check in place. It let a turn make a further call while its check was under way, which the code never does.

## Tests

`TurnOutputTest.aTurnLosesALock_itsRejectionRestsOnOneState`. `locks.pml` has the promise `TRUE_OUTPUT`, which `NO_LOCK_CHECK` and `EMPTY_VOTE_UNFENCED` break. `BankAudit` now orders the reads of turns that threw too.
