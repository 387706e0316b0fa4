# A store that died as it joined took every edge out of service

The authors had admitted a part of it, and the review of d105f5d5 that made the list of known bugs found the rest.

## How it showed

The first store of a new region died before its shard had a leader. Every edge failed `/readyz/edge` for good, and the store could not be removed.

## Cause

Every edge waited for every region's first shard. Repairs passed over a group that had never had a leader, and `remove` demanded a leader.

## Fix

Once three regions serve, a further region without a shard holds up only its own edges.

A shard that was never founded has taken no names. If one of its members is gone or draining, and the others report that they are stuck, it begins again with a successor. All its replicas get new numbers, so that they cannot mix with old ones that had elected a leader unreported. The dead founder may be removed.

A partition of the directory begins again in the same way. That is safe only if it holds no name, so no shard gets hosts until every partition has had a leader. If d105f5d5 has already given a shard hosts, the partition may hold names, and waits for its founder. That is open: replicas that are stuck may have lost their disks, and beginning again would then give those names second copies.
Going by the other founders' reports of an empty log was considered, and is not sound. The dead founder and one other may have committed names, and that other may since have lost its disk, which no report shows.
A restore puts names into the directory without any host, so it too begins only when every partition has had a leader.

## Cost

A new cluster serves no name until its whole directory has leaders. Its edges were not ready before then anyway.

## Tests

`ReadinessTest`, and cases of `StuckStoreTest` and `OperatorRequestsTest`, which failed without the fix. `checks/defects/store-that-dies-as-it-joins-fails-every-edge.js` passes.

An independent review looked for data in a shard that was never founded, and found no honest way in, since edges and restores choose only founded shards. Stores do not check that choice, so a stolen edge's key could put an object there in the second before the first leader is reported.
`StuckStoreTest.founderOfAPartitionIsGone_itIsReplaced` and `aPartitionHasHadNoLeader_…` fail without the repair of partitions.
A second independent review found that a restore could fill a partition which might still begin again, and `OperatorRequestsTest.aPartitionIsNotKnownToHaveHadALeader_…` failed until that was closed. `StuckStoreTest.founderOfAPartitionIsGoneAfter…` shows the open case, and is expected to fail.
