# A rolling restart under load

## The problem

A rolling restart that went by `/readyz` made writes wait 8 to 11 s. The first node cost 1.5 s. But it was ready 8 s after its start, while its objects were still with a standby and its code was not compiled.
The standby was stopped next, so the cold node got its own objects, the standby's and two regions' clients at once. By the third stop it had every object.

## Options

| Option | What became of it |
|---|---|
| A stopping node waits for its successor to be warm | Not built. A container is killed ten seconds after the signal |
| A cold standby declines a neighbour's objects | Not built. They would move twice, and after a restart of all nodes every failover would meet only hosts that decline |
| Rehearse for longer before `/readyz` passes | Not built. It would slow every start, and a rehearsal runs neither Raft nor the application |
| **`/readyz` waits until the node's load is back** | Kept, as `ReturningLoad` |

Standbys already hand objects back only as fast as the receiver keeps up, and those real calls compile its code. A new host now pings the other hosts of its shards. An answer names the shards in which that host has strays and over 100 calls a second ([fewer now](cold-hosts.md), under a light load).
While one of those is the new host's own, `/readyz` fails, for at most 50 s. `/readyz/edge` does not wait, so clients return as soon as before. Neither does a node that starts in a quiet cluster, and the restart gate is untouched.

The generator's balancer used to go by `/readyz`, which would now have kept clients from a cold edge for longer. It goes by `/readyz/edge`, as the manual tells operators to.

A node with four cores or more also begins its rehearsal at once. It used to wait for its replicas, and so had played for under two seconds when its clients came back.

## Results

`bench/rolling-restart` ran beside `peak --scale 0.12`, with three nodes on six cores of a busy machine. Each row is one run, and no request failed.

| | The longest wait, s | Warm write, p99 above the floor, s | All restarted after, s |
|---|--:|--:|--:|
| Before | 8.3 | 4.7 | 42 |
| With both changes | 2.4 | 1.1 | 103 |

The second run also had the flat calls and turns, so not all of the gain is this change's. **The 2 s are missed** on these cores. The longest waits now come while a node hands over, and in the four seconds after its clients return to a cold edge.

One later run had [the changes for late hosts](late-hosts.md) and the shared pool of threads, at the same scale, on six cores of its own. Its longest wait was 2.05 s, its warm writes' p99 was 0.59 s above the floor, and all were restarted after 97 s. No request failed. **So the 2 s are still missed,** and the full `peak` has not been tried.
The longest wait of each restart, 1.6, 2.05 and 1.5 s, came in the four seconds after the hand-over, when the survivors took on the node's clients and objects at once. The return to a cold edge cost 1.0 to 1.4 s.

A run after [the changes for cold hosts](cold-hosts.md) had a scale of 0.1, and its generator shared the nodes' six cores, so it cannot be compared with these. No request failed. It ended during the third stop.
The first two stops cost 1.7 and 2.7 s, and the returns to a cold edge 2.2 and 4.1 s. Both nodes were ready only at the limit of 50 s, probably because `/readyz` then waited for the last 10 calls a second. It no longer does under such a load, and that has not been run.
