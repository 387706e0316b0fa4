# One old node took over a cluster that awaited a restore

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A node of a lost cluster came back while new nodes were starting under the same ids. They took its map, served data that was older than the backup, and dismissed its new namesake.

## Cause

A node without a cluster admitted any peer under the id that it gave. It then asked its seeds for a map by id, and so asked the old node.

## Fix

A node without a map hears a peer that names a cluster only if that process has answered at a seed's address (`ClusterFilter`). Any other is turned away before its id counts. A node that gains a cluster says hello again on its connections, so two nodes that met without one cannot go on talking from different clusters.

A coordinator with `--await-restore` ignores callers, which [other seeds heed](emptied-coordinators-found-a-second-cluster.md).

A node takes only the map of the cluster whose id it knows. A node without an id takes only the map of a cluster that was founded while it waited.
Its request says for how long its process has been running, and a founder answers whether its order came within that time. That rests on the clocks' rates alone, and a delayed request errs towards refusal.
The same goes for the map of a caller, and for reopening the map's group: both need the id.

## What failed

- **Believing the first seed that answered,** and then **two seeds that agree, or one after 3 s.** A node that reaches only old seeds sees just what it would see if the old cluster were sound and its other seeds down. Two old seeds look like a sound majority.
  That rule also left a node in doubt for good once two seeds had disagreed. No rule about seeds' answers can be exact, so all of it was deleted.
- **Joining if a seed first said that it had no map.** The seed may since have been restarted with an old disk, as `BELIEVE_A_SEED_THAT_WAS_EMPTY` in the model shows. It also shuts out a node whose JVM was still starting when `init` ran.

## Cost

An operator has to give the id to every node that starts empty after the founding, which the runbook already asked for. `dev` adds it to its nodes' commands, and restarts a node that says that it needs it.
If all three founders restart before a waiting node has asked one of them, that node needs the id too.

## Tests

`ClusterFilterTest`, `JoiningTest`, `InitTest`, `testing/models/founding.pml` and `testing/models/joining.pml`. `ClusterFilterTest` failed with the old rule, by which a node without a cluster admits all.

An independent review found that a second hello could have 64 MiB, where the first has 4 KiB. A node without a map kept up to 256 of them, so an edge's key could fill its heap. Such a hello now closes the connection.
