# Seeds that had lost their disks founded a second cluster

It was found by the review of d105f5d5 that made the list of known bugs. The fix below has since been replaced: [only an operator founds a cluster](../founding.md).

## How it showed

The three seeds restarted with empty disks, while other nodes ran with all the data. The seeds founded a new cluster at once, turned the others away, and served an empty copy of each object.

## Cause

A cluster was founded as soon as no seed had a map. Nobody took notice of the nodes that were calling.

## Fix

This is one design with [the fix for old nodes](old-node-takes-over-the-new-cluster.md). A node without a map believes its seeds first. Only if none of them has a map do callers count.

- Each coordinator among the seeds listens for 3 s. A cluster is founded only when all have listened and none was called by a node that names a cluster.
- A seed that was called takes the callers' map, if they all name one cluster and its map lists that seed. The other seeds get it from that one.
- Otherwise the seeds wait, and `/readyz` says who called and what to do.

`testing/models/founding.pml` covers this. A first version let a seed agree to a founding while it was still listening. The model has that as `AGREE_WHILE_LISTENING`, and it founds a second cluster.

## What remains impossible

If no other node runs or gets through in those 3 s, the seeds found a second cluster. No fix exists while a new cluster starts with the flags that a restart has.
In one run, three seeds are started for the first time, and no other node exists. In another, they have lost their disks, and the other nodes are down or cut off. The seeds have the same flags, the same empty
folders and the same messages in both, for as long as that lasts. They must found a cluster in the first run, so they do in the second. To listen for longer only moves the limit.

Nor can the second cluster give way when an old node calls later. It has acknowledged writes of its own by then. And that call is just what a new cluster gets from a node that was left over, which must not be able to stop it.

Only something that outlasts the seeds' disks can tell the two runs apart. A store among their seeds is such a thing, since every seed must answer before a cluster is founded.

## Cost

A new cluster starts 3 s later. It does not start while nodes of another cluster call its seeds, unless it awaits a restore. `MapOffered` has two new fields, which older nodes ignore.

## Tests

`JoiningTest` and the model. `JoiningTest` uses new parts of `Member.Owner`, so it was run against the new code with the listening and the callers taken out, where it failed. `checks/defects/emptied-coordinators-found-a-second-cluster.js` passes.

An independent review read what an edge's or a host's key can forge during a founding. It cannot offer a map, but by naming a cluster it can hold the founding up, and `/readyz` then names that node.
The review found no fix for a call that comes too late. `JoiningTest.storeOfTheirClusterCallsLate_…` shows that case, and is expected to fail.
`JoiningTest.anEdgeNamesAClusterThatItMadeUp_…` shows the founding that is held up, and is expected to fail too. Seeds that ignored edges and hosts would found a second cluster whenever only those call, which is worse.
No safe fix exists. An honest edge, whose seeds have lost their disks and whose stores are down, says the same hello under the same kind of certificate, and a seed with an empty disk has nothing to check a cluster's id against. A limit on the wait would found the second cluster later.
