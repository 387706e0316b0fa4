# A living store with a failed disk was never replaced, not even by a drain

## How it showed

A store could open none of its replicas. Its groups went on with two voters for good, and draining it moved nothing, although a spare store stood by.

## Cause

A living member was moved only out of a sound group, and this member itself made the group unsound.

## Fix

A member that reports its replica as stuck may be moved while the other two are sound and one of them leads (`StuckReplicas`). A drain does so at once, and the coordinator does so by itself after `--repair-after`. The store is then passed over for new replicas for an hour. If no other store can take the seat, the map says so.

## Cost

None.

## Tests

`StuckStoreTest`, which failed without the fix. `checks/defects/store-with-a-failed-disk-is-never-replaced.js` passes.
