# A living store with a failed disk was never replaced, not even by a drain

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A store could open none of its replicas. Its groups went on with two voters for good, and draining it moved nothing, although a spare store stood by.

## Cause

A living member was moved only out of a sound group, and this member itself made the group unsound.

## Fix

A member that reports its replica as stuck may be moved while the other two are sound and one of them leads (`StuckReplicas`). A drain does so at once, and the coordinator does so by itself after `--repair-after`. The store is then passed over for new replicas for an hour. If no other store can take the seat, the map says so.

A replica that can open its files but not write looks sound for a moment after every start. After three failures in a row, a replica now stays in doubt until it has run for 8 s. The coordinator adds up the times for which a replica is stuck, and takes off only a quarter of the time in which it works. So one that works now and then is replaced too, if it is stuck for more than a fifth of the time.

## Cost

A replica that has failed three times in a row is ready 8 s later.

## Tests

`StuckStoreTest`, which failed without the fix, and `DamageTest.replicaFailsAfterEveryStart_itDoesNotPassForSoundInBetween`. `checks/defects/store-with-a-failed-disk-is-never-replaced.js` passes. In a trial on a disk that was kept full, a replica was replaced 40 s later, with `--repair-after 20s`.

An independent review read whether this can cost the only good copy. It cannot unless an operator's word was false, since two sound peers must have a leader, and a replica that has stopped for lost writes keeps its folder.
`StuckStoreTest.replicaWorksNowAndThen_itIsReplaced` fails if the times are not added up.
