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

If neither file is sound, the replicas are kept only if the damaged map still holds the id of the cluster that is being joined, or the node has started its replica of the map's group together with the other founders.
A log in that replica keeps them from founding a new cluster. Otherwise the replicas are moved to `groups/unclaimed-…`, and the node refills as from an empty disk.
A new founder writes `founding` into the file, so that a crash before its first map does not cost it that replica.

## Cost

There is one more small file, which d105f5d5 passes over. A node refills all its replicas, and needs room for both copies until an operator deletes the old ones, if it loses both files at once.
So does a node whose map is missing at its first start after d105f5d5.

## What is open

Take a coordinator that has lost both files, or a folder of d105f5d5 that has lost its map. If it finds that no seed has a map, it starts its replica of the map's group, and from then on trusts its replicas.
Should the other seeds then get a new cluster without it while it goes on running, it would join that. It sees the same as when all three seeds of a sound cluster have lost their maps.
This was found by reading, and not seen in a run. Its replica knows the right id, but does not tell it before its group has a leader. Setting the replicas aside here too would empty such a sound cluster.
`ClusterMarkTest` has a case that is expected to fail.

## Tests

`ClusterMarkTest` and `ClusterFilterTest.nodeHasLostItsMapButNotItsReplicas_…`. `checks/defects/old-disk-without-its-map-joins-a-restored-cluster.js` failed without the fix.
`checks/defects/nodes-lose-their-own-maps.js` checks that the nodes of a sound cluster still come back.
