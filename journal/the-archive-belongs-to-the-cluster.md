# The archive belongs to the cluster

## The problem

Seven scripts showed an archive that lacked moments or kept erased data while every command reported success. In each, one store had decided something that concerns all: whether a shard has a history, whether a purge is done, or how fast it may be written. [The internals](../docs/internals/history.md) describe what was built.

## Turning it on and off

One store's flag turns the history on, so the flags of 0.4.0 keep their meaning. The absence of flags cannot turn it off, since one bad roll-out would then let `erase` pass over the files. That takes `--archive none` on all.

A jurisdiction without a place could have kept nothing, as before. But a forgotten flag is more likely than a wish, so its changes wait. An erasure must not hang on a place that never existed, so it drops them. That is safe because no store writes to a place before the map names it.

The first version put the plan into the map at once. A node of format 5 encodes unknown fields last, so by reading its copy would have failed the checksum of every change. The plan appears with format 6.

## When a shard began

| Option | Why not |
|---|---|
| Another leader notes the last time at which its map lacked the shard | Its map may be old, and a moment would then silently lack a shard |
| The shard's own note alone | It never arrives if the leader cannot reach the place |
| The earliest of the coordinators' clocks, until the shard's own note is there | Chosen. It is wrong only if all of those clocks are ahead |

## Fencing the writers

These were weighed on paper, and the last was modelled (`archive-writers.pml`) and built.

| Option | Why not |
|---|---|
| Conditional writes | Folders and several stores lack them, and the late file has a new name anyway |
| The late writer repairs what it has done | It may die between the write and the repair |
| The shard logs its writers and their ends | It changes the replicated state, and a restarted store has to be asked anyway |
| No pass until every store has answered | One dead store would keep the data in the archive and on all living disks |
| A fence in the map, and a second pass if an answer is late | Chosen. It needs no new message, and the map changes only while there are purges |

## Slowing writes

The shard cannot hold batches back, since they renew the tenancies. A plain stop signal would halt a shard for as long as a slow place needs for one window. So hosts get a rate. A fixed ceiling would have stopped all writes after an outage until the backlog had gone, so it follows the backlog down.
