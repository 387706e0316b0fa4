# Readiness and rollouts on Kubernetes

## The problem

A pod has one readiness, and Kubernetes uses it both for Services and for pacing restarts. The manifest probed `/readyz`, which fails on every store while one shard is stuck, so that emptied the clients' Service.
And with `podManagementPolicy: Parallel`, a rolling update deletes the highest outdated pod while a lower one is down, which stops all writes.

## The options

| Option | Verdict |
|---|---|
| Probe `/readyz/edge` on the three nodes | A rollout or a drain would stop the next store before the last had caught up |
| `publishNotReadyAddresses` on the clients' Service | Clients would be sent to pods that are down |
| Edges in pods of their own | Chosen. It requests 1 core and 2 GiB more in each zone, and adds a hop, which was not measured |
| `OrderedReady` | After all three pods have been deleted, the first never becomes ready, since it waits for the others. The field also cannot be changed on an existing set |
| Tell operators to check for three ready pods first | A pod can fail during the rollout |
| `OnDelete`, and a script that evicts | Chosen. The API server checks the disruption budget at each eviction, so drains count too. A change of the manifest now needs a second command |

The rejected options were not built.

## How it was checked

`deploy/rehearse-kubernetes` runs the manifest under the API server and the controllers of Kubernetes 1.34.3, with six real nodes as its pods. It passed in 140 s on four cores.
With `tenure-0` frozen, the other two pods were refused eviction, and a write went through. Once it was back, all six pods were replaced, and two of each set were ready at every probe.
With one shard's folders deleted on all three nodes, those were unready, the Service kept its three edges, and the other two shards took writes.

`deploy/rehearse` and `deploy/rehearse-containers` were given the new steps, but have not been run since.
