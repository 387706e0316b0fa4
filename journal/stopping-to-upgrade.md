# An upgrade that stops the cluster

## The problem

The log, the commit and the messages between nodes are about to change. Speaking both forms would keep both paths alive, and some fifty files already asked for the cluster's format. So this release talks to no earlier one.
But operators upgrade one node by habit, nodes are down or crash midway, and a cluster has many groups. Had each group switched when its own replicas met, some could have run on one release and some on the other, with transactions and moves stuck between them, and no way back.

## The design

It reuses [the two steps of a format](formats.md). The map first *requires* format 5. That entry is the commit point, and each node that sees it marks its folder. Then the map *uses* the format, and only that opens shards and partitions, and shows the map to hosts and edges.

What differs is whom the steps wait for. A rolling upgrade waits for every node. This one waits until each group's absent voters are in one region. Every quorum spans two, so the earlier release can then run no group, and a forgotten edge or store does not hold up the commit point. The restart gate still makes each group wait for all its members, the map's too.

`testing/models/upgrade.pml` shows that both steps are needed. With one, two stores report, go back to the earlier release and serve, while the third migrates (`ONE_STEP`). Without asking the stores, upgrading only the coordinators does the same (`ASKS_NO_STORE`).

## The coordinators' own group

It has to elect a leader and log the commit point, so its disk does change before that point.

| Option | Verdict |
|---|---|
| Run it on a copy, and keep the old files untouched | Rejected on paper. If the earlier release runs again in between, the group has two histories. A coordinator that has applied the commit point in its copy then disagrees with two that have not, and no rule for discarding copies was safe when the old files named only two voters |
| Decide without Raft, by gossip among the nodes | Rejected. A node's saved map may be old, and so may name the wrong members |
| **Run it in place, in the old form** | Chosen. Votes, empty entries and map changes are what the earlier release would have written itself. If that release commits the entry, it reads that format 5 is required, and stops |

The price falls on whoever changes the log's files: the map's replica must still be able to vote, append and truncate in the old form, until `FileMigration` finds the folder marked. Before format 5 the planner changes nothing but the list of nodes.

## What else was considered

- **A warning against `vouch`** is not enough, since a node of the earlier release looks silent while it may hold the only copy of a write. So `vouch` refuses to give up a node that was found running one within the last 5 s. Only nodes that were dialled count, because the greeting comes before TLS.
- **A check in each role** that the format has risen. There would be many, and one would be forgotten. Instead `Wiring` gives the roles no map, a state that they already handle at a first start.
