# One old node took over a cluster that awaited a restore

## How it showed

A node of a lost cluster came back while new nodes were starting under the same ids. They took its map, served data that was older than the backup, and dismissed its new namesake.

## Cause

A node without a cluster admitted any peer under the id that it gave. It then asked its seeds for a map by id, and so asked the old node.

## Fix

A node without a map hears a peer that names a cluster only if that process has answered at a seed's address (`ClusterFilter`). Any other is turned away before its id counts. A node that gains a cluster says hello again on its connections, so two nodes that met without one cannot go on talking from different clusters.

A coordinator with `--await-restore` ignores callers, which [other seeds heed](emptied-coordinators-found-a-second-cluster.md). It joins a cluster that serves only on the word of two seeds, since one may be an old node at a reused address.

## Cost

An emptied node hears its peers only once it has a map. An emptied coordinator that still has `--await-restore` waits while another seed is down, and says so. Older nodes ignore the second hello, and do not send it.

## Tests

`ClusterFilterTest`, `JoiningTest` and `models/founding.pml`. `ClusterFilterTest` failed with the old rule, by which a node without a cluster admits all. `checks/defects/old-node-takes-over-the-new-cluster.js` passes.
