# Nothing measured free disk space

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. An operator first heard of a full disk when its replicas stopped, and nobody had tried what happens when all disks fill up.

`checks/full-disks/run.js` now tries that, with each store on a small tmpfs and eight writers that retry under their keys:

| | Clients | `status` |
|---|---|---|
| One disk is full | every write is acknowledged | exits with 1, and says `No space left on device` with the node and the group |
| All three are full | 503 `unavailable` with `applied: "no"`, or 504 `timeout` with `applied: "unknown"`. Both may be retried. Reads get 503 too | the same, and names the groups that are out of service |
| The stores are killed, and started on full disks | the same, but for a few writes that found room | the same. The processes keep running |
| Room is made | every writer is answered within 2.4 s in one run and 9.9 s in another, with no restart | |

None of the 3,338 and 3,390 writes of the two runs was lost or doubled.

## Cause

No metric covered the disk.

## Fix

A node with replicas exports `tenure_store_disk_free_bytes` and `tenure_store_disk_size_bytes`, and the alert `TenureDiskFillingUp` fires when less than a fifth is left.

An edge that misses a shard's leader asks its replicas who leads. One whose disk takes no writes now says so, even while it is stopped (`DiskNotices`). For 10 s the edge adds that to the detail of the shard's calls that time out.

A later run of the check found that `status` did not name a single full disk. Any replica without a vote now says if its disk takes no writes (`UnwritableDiskTest`).

Writes are not refused early to keep a reserve: a leader knows only its own disk, and must not refuse what its two peers can store.

## What is open

A call that has reached no shard, because the directory is down or no host was tried, is not told.

## Cost

Every caller of such a shard learns that a disk is in trouble. The notice is one more field, which older edges ignore.

## Tests

`DiskSpaceTest` has the metrics. The check above needs a mount namespace, so CI does not run it. The torture fault `full-disk` covers one disk.
`DamageTest.diskIsFull_…` and `LaneTest.aStoreSaysThatItsDiskTakesNoWrites_…` have the notice.
