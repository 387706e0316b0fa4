# One old node took over a cluster that awaited a restore

## How it showed

A node of a lost cluster came back while new nodes were starting under the same ids. They took its map, served data that was older than the backup, and dismissed its new namesake.

## Cause

A node without a cluster admitted any peer under the id that it gave. It then asked its seeds for a map by id, and so asked the old node.

## Fix

A node without a map hears a peer that names a cluster only if that process has answered at a seed's address (`ClusterFilter`). Any other is turned away before its id counts. A node that gains a cluster says hello again on its connections, so two nodes that met without one cannot go on talking from different clusters.

A coordinator with `--await-restore` ignores callers, which [other seeds heed](emptied-coordinators-found-a-second-cluster.md). Any node with that flag joins a cluster that serves only on the word of two seeds, since one may be an old node at a reused address.

One case is still open. A new store, host or edge without the flag believes a single seed, as it must while the others are down. If that seed is an old node, it joins the old cluster, and its folder has to be emptied again.

## Cost

An emptied node hears its peers only once it has a map. An emptied node that still has `--await-restore` waits until two other seeds answer, and says so. Older nodes ignore the second hello, and do not send it.

## Tests

`ClusterFilterTest`, `JoiningTest` and `models/founding.pml`. `ClusterFilterTest` failed with the old rule, by which a node without a cluster admits all. `checks/defects/old-node-takes-over-the-new-cluster.js` passes.

An independent review made the flag count on every node, and found that a second hello could have 64 MiB, where the first has 4 KiB. A node without a map kept up to 256 of them, so an edge's key could fill its heap. Such a hello now closes the connection.
`JoiningTest.storeAwaitsARestore_…` and `ClusterFilterTest.secondHelloIsHuge_…` failed without these fixes. `JoiningTest.onlyTheCoordinatorsAwaitARestore_…` shows the open case, and is expected to fail.
