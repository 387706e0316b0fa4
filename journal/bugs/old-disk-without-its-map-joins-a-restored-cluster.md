# An old disk without its map overwrote a restored cluster

It was found by a tester who reviewed founding, keys and Yjs.

## How it showed

A node of a lost cluster came back after a restore, with one bit of its file `map` flipped. It took the new cluster's map, and opened its old replicas as that cluster's.
They won the elections, and counters that had been acknowledged at 11 read 20001.

## Cause

Only the saved map tied a folder to a cluster, and a damaged or missing one counted as no cluster. Replicas' folders have the same names in every cluster, and an old cluster has the higher terms.

## Fix

The file `groups/cluster` names the cluster too (`ClusterMark`). It is written before a map is saved or followed, and again from the saved map at a start if it is damaged or missing, as in a folder of d105f5d5.
If the two files disagree, the map is ignored.

A node that has only that file gets its map as before, but hears no other cluster, and ends rather than follow another's map. It still names no cluster to its peers.
Otherwise the seeds of a cluster that had lost all its maps would wait for their callers, instead of reading the map from their own replicas.

If neither file is sound, a coordinator asks its replica of the map's group, as described below. Failing that, the replicas are kept only if the damaged map still holds the id of the cluster that is being joined.
Otherwise they are moved to `groups/unclaimed-…`, and the node refills as from an empty disk.
A new founder writes `founding` into the file, so that a crash before its first map does not cost it its replica of the map's group.

## Cost

There is one more small file, which d105f5d5 passes over. A node that is no coordinator refills all its replicas, and needs room for both copies until an operator deletes the old ones, if it loses both files at once.
So does such a node if its map is missing at its first start after d105f5d5.

## Coordinators that have lost both files

Reviewers found three more ways by reading. Only the first was shown by a test before the fix.

1. A coordinator that found no seed with a map began founding, and from then on trusted its replicas. If the other seeds got a new cluster without it, it joined that with them.
2. If all three lost both files while another node ran, they took that node's map, and set every replica aside. The shards then waited, with nothing but empty disks.
3. The mark `founding` kept `groups/0` for any cluster, although its log could hold the first map of another.

The replica of the map's group knew the right id all along, but told it only once its group had a leader. A node without either file now reads it before it talks to anybody (`StoredMap`), from the table, a checkpoint or the log, and writes `groups/cluster` again.
A first map in the log counts only if a later version follows it, since each founder proposes an id of its own. Founding no longer speaks for any other replica, and after a restart it keeps `groups/0` only if that is blank or has the first map of the cluster that is being joined.

This costs one more reading of that log, at such a start only. A coordinator whose `groups/0` is unreadable as well refills its other replicas. No message has changed, so `testing/models/founding.pml` has not either.

## Tests

`ClusterMarkTest` and `ClusterFilterTest.nodeHasLostItsMapButNotItsReplicas_…`. `checks/defects/old-disk-without-its-map-joins-a-restored-cluster.js` failed without the fix.
`checks/defects/nodes-lose-their-own-maps.js` checks that the nodes of a sound cluster still come back.
`checks/defects/old-coordinators-forget-their-cluster.js` has the first two of the later ways on real processes, and showed the first with `--only-restore`.
The second was never seen on real processes. The cases of `ClusterMarkTest` for the second and the third were run against the earlier `ClusterMark` and `DataFolder` only after the fix.
There `unmarkedFounderIsOffered…` fails (the first way), as do all four cases of `coordinatorHasLostBothFiles_…`, which stop at the missing id (the second), and `founderCrashesWithAFirstMap…` with another cluster (the third).
`formerStoreHasBegunToFound_…` passes there too. It only keeps the fix from claiming too much.
