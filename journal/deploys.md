# Deploys

## The problem

A new version meant copying a jar to every host and restarting it. `--reload` avoided the restart, but each host changed by itself, so an object could go back to old code by failing over, and nobody could say when the change was complete.
Two promises are hard: that a command which exits with 0 has excluded a host that it cannot reach, and that no object goes back during the change. Neither may add work to a write, or make a failover wait for anything new.

## Where the code is stored

Bundles are rows of one built-in object, in pieces of 256 KiB. That gives two regions, repair, moves, backups and restores without a line of new storage code. A Raft group of its own, or the coordinators' group, would have needed each of those again.
The cost is that one host serves every download. That was tried only with three hosts, where 125 MiB took about 7 s to store and 7 s to load. A cluster of hundreds would want hosts to fetch from their neighbours.

## How old code is shut out

Only the last of these was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The map names the version, and each lease records the highest that has written | It adds a field to every commit. An object that has only been read on new code can still go back. And the map lags, so nothing tells the command when a cut-off host has stopped |
| Each host holds a lease on the code, from the registry | Every turn in the cluster then depends on one shard |
| Hosts acknowledge the version in their batches, and the command waits for that | It would save the wait of 1.5 s, but needs a second path for hosts that are alive and never acknowledge |
| **Each shard logs a mark, and repeats it in every batch's result** | Chosen. A host cannot renew or claim without hearing it, so the tenancy that fences data fences code too. The command raises the marks and waits for one tenancy |

A turn pays two comparisons of references, and a batch's result three bytes. `DeploymentFence` states the rule. `testing/models/deploys.pml` holds in 246,015 states, for two hosts, two shards and one deploy, and breaks without any one of these:

- A host raises the mark *before* it runs a deployment. Otherwise a host that read the registry early runs an object which then fails over to one that has not.
- A shard's questions carry its mark, and another shard declines them until its own is as high. Otherwise a move takes an object to a shard that lags. It is done for all questions, so moves know nothing of deploys.
- A new shard has no mark, which differs from 0, and gets its first from a host that has just read the registry. Otherwise a node that joins with its own `--app` and a new shard serves old code. The same rule makes a restored cluster find its code.
- The command waits out the tenancies.

The first model also let tenancies lapse at will and began with both shards unmarked. Its search did not end in 100 s.

The first draft of the relay skipped shards that the map does not call founded. Those can have a mark already, so it now waits for them too. That was found by reading, since the simulation's map never changes.

## Releasing, or changing in place

An activation is released when its type changes, at its next call or by a sweep of 5,000 objects a second for each loop and shard. Changing its class in place would save a claim, but sockets' hooks, waiting calls, effects and locks all
depend on the type, and a release already handles each of them. The measured waits in docs/deploying.md left no reason to try it.

| Active objects, under 3,000 writes a second on three shared cores | The command took | The longest wait | Failed |
|---|---|---|---|
| 75,155, then 18,033 and 20,459 in the same run | 6.8 s, 5.0 s and 5.9 s | 647 ms | 0 |
| 95,889 | 6.2 s | 492 ms | 0 |
| 110,000, on a later build | 7.9 s | 374 ms | 0 |

The first two runs were meant to have 100,000. Under torture's load on the same cores, with TLS and a node down, six deploys took 15 to 32 s each.

## Who may deploy

A token is checked by an edge, so a host would have to take the edge's word. Hosts therefore check an Ed25519 signature themselves, on the bundle and on the deployment. The deployment names its number, the one that it replaces and its cluster,
so an edge cannot replay one. A restored cluster has a new id, so there only the registry checks the cluster's name.

## Old versions in memory

Only a full collection unloads classes, and stop checks take their slow path until the retired loader is gone. So a host asks for one 30 s after each change. After four deploys, the three hosts had 2, 3 and 3 loaders: their own jars, the present version,
and on two of them one earlier version. A heap dump of one showed a thread's stack still holding its last turn from that version.

`ReloadableType` was expected to go, and stays. Deploys do not use it. It lets a host load the *same* jars afresh when their static fields have filled the heap, while calls that are waiting still refer to the type.
