# One old node took over a cluster that awaited a restore

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A node of a lost cluster came back while new nodes were starting under the same ids. They took its map, served data that was older than the backup, and dismissed its new namesake.

## Cause

A node without a cluster admitted any peer under the id that it gave. It then asked its seeds for a map by id, and so asked the old node.

## Fix

A node without a map hears a peer that names a cluster only if that process has answered at a seed's address (`ClusterFilter`). Any other is turned away before its id counts. A node that gains a cluster says hello again on its connections, so two nodes that met without one cannot go on talking from different clusters.

A coordinator with `--await-restore` ignores callers, which [other seeds heed](emptied-coordinators-found-a-second-cluster.md). Any node with that flag joins a cluster that serves only on the word of two seeds, since one may be an old node at a reused address.

A node without the flag believed the first seed that answered. It now asks the others too (`SeedAnswers`), and joins at once if two name the same cluster.
It takes the word of a single seed only when the others have answered or had 3 s to, none of them awaits a restore, and none is of another cluster. Otherwise `/readyz` says which seed is in doubt.

A map that awaits a restore was still taken from the first seed that offered it, as a reviewer saw. So a seed that was left from an abandoned restore could draw a new node away from the two seeds of the restored cluster, into one that never serves.
Such a map now waits for the other seeds' answers too, or for 3 s. `JoiningTest.oneSeedIsLeftFromAnAbandonedRestore_…` fails without that.

## What remains impossible

If a node without the flag reaches only old seeds, it sees just what it would see if the old cluster were sound and its other seeds down. It must join then, or no emptied store could refill while two seeds are away.
And two old seeds look like the majority of a sound cluster, with or without the flag.

## Cost

An emptied node hears its peers only once it has a map. An emptied node that still has `--await-restore` waits until two other seeds answer, and says so. A node that joins fetches the map from two seeds, and waits 3 s or a little more if only one runs. `MapOffered` has a new field. Older nodes ignore the second hello, and do not send it.

## Tests

`ClusterFilterTest`, `JoiningTest` and `testing/models/founding.pml`. `ClusterFilterTest` failed with the old rule, by which a node without a cluster admits all. `checks/defects/old-node-takes-over-the-new-cluster.js` passes.

An independent review made the flag count on every node, and found that a second hello could have 64 MiB, where the first has 4 KiB. A node without a map kept up to 256 of them, so an edge's key could fill its heap. Such a hello now closes the connection.
`JoiningTest.storeAwaitsARestore_…` and `ClusterFilterTest.secondHelloIsHuge_…` failed without these fixes. `JoiningTest.onlyTheCoordinatorsAwaitARestore_…` was an expected failure until nodes asked a second seed. `testing/models/joining.pml` checks that rule.
A second independent review read `SeedAnswers` against a founding, a restore and seeds that are down, and found no wrong join.

## What is open

A seed that is stopped after it has answered still counts, so a node in doubt then waits for the third seed, or for its own restart. `JoiningTest` has a case that is expected to fail.
No safe fix exists. In one run the operator stops the old seed, and in another the new seed crashes. The node has the same messages in both, with the roles of the two clusters exchanged, so a node that joins in the first run joins the lost cluster in the second.
Nor do the maps say which cluster is meant. The later one is right after a restore, and wrong after [a founding by mistake](emptied-coordinators-found-a-second-cluster.md).
`/readyz` used to say only that the old seed should be stopped, which was not enough. It now adds that another seed must be started, or this node restarted.
