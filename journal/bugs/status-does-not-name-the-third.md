# Two voters that waited for the third's log did not say so

A tester of the core found it.

## How it showed

Two voters [waited for lost writes](third-that-is-behind-opens-two-forgetful-voters.md), and an operator vouched for both. The group stayed down, because the third needs that word too. `status` at the two only said "Catching up" and "It is getting nowhere", and pointed to their own disks.
They said the same if the third ran d105f5d5, which cannot pass its log on.

## Cause

The gate named the holder of its floor only if that replica was silent.

## Fix

Unless a voter that is let in has the floor, the gate names the replicas that have it, and says what to try there. [The operator's guide](../../docs/failures.md#when-something-dies) has the same advice.

The gate still waits for a third that runs d105f5d5, until that has been upgraded. Its log may have the only copy of some writes.

## Cost

None.

## Tests

`RestartGateTest.onlyTheThirdHasItsFloor_…` and `ReplicaHealthTest.aReplicaWaitsForAVouchElsewhere_…` fail without the fix.
