# Failover time

## The problem

A dead host's objects must be back within 4 s, and a lost region's within 10 s; the aims are 3 and 5. To see where the time goes, we
read the survivors' counts of claims, commits and redirects four times a second during `bench peak-region-loss` and `peak-host-loss`,
at `--scale 0.04` with the servers on 5 cores.

## Election and tenancy did not overlap

After a region's loss a new leader was elected within 2 s. But claims were redirected to the dead host until 4.6 s.

Followers count a tenancy too, so that a new leader need not start again. They counted from when they *applied* a renewal. A busy
host always has batches that the followers hold but do not know to be committed, and those are applied only after the election. So
the count did start again, in just the case that matters. With an idle host it worked.

| Count from | |
|---|---|
| Applying | the above |
| The host's own stamps on its batches | a host whose clock is slow would lose its tenancy while renewing, so writes would depend on a clock |
| **The last time that the replica was sent, or proposed, any entry** | one reading of the clock for each message |

That is still after the host sent the renewal, which is all that leases need. The simulation and the Spin model now take the boldest
case, in which a replica has an entry the moment that it is proposed, or sent.

| 6,667 objects, one run each | First claim won | Half back | Last back |
|---|---|---|---|
| From applying | 4.7 s | 5.4 s | 6.2 s |
| **From arrival** | 3.2 s | 4.0 s | 4.7 s |

What sets the first figure now is the election, the second of grace after it, and two commits at 150 ms. The price is that a living
host which is busy has only that grace to find a new leader, as an idle one always had.

## A host's loss

With 30,000 objects, and the whole cluster and its clients on 8 cores (`peak-host-loss --scale 0.04 --set objects.active=180000`):

| One run each | Half back | Last back |
|---|---|---|
| The end waits for a tick of 100 ms, and edges ask every 100 to 150 | 3.7 s | 4.3 s |
| **The end has a timer, and edges ask every 50 ms** | 3.9 s | 4.4 s |

On paper that saves about 0.1 s, which these runs are too noisy to show. **Both miss the 4 s.** The first claims are won between 2.6
and 2.9 s, and from then on about 20,000 objects come back each second. No call was shed, and back-off played no part: calls wait at
the edge, and go as soon as it hears of the end. Claims already share batches. The generator was late in both runs, and most of its
calls waited for a connection, so the rate is partly its own.

`torture storm`, on 8 cores, ended after 4.2 s in both of two runs, with the first write back after 2.4 s. It had taken 4.6 to 6.5 s,
but most of that gain is from work on speed elsewhere. Its rehearsal, the same writes with no failover, takes 2.8 to 2.9 s.

## The tenancy's length

2 s would save half a second of every host's failover, and nothing of a region's, where the election and its grace take longer. We
kept 2.5 s, without building the other. Elections take up to 1.9 s, so each would suspend the shard's hosts, and a pause of 1.7 s
would cost an idle host its objects. So the aim of 3 s leaves a third of a second for 30,000 objects, and is out of reach.

## At full size

All of the above was measured on small clusters, and we took it that a faster host would do the rest. It did not:
[at peak](../BENCHMARKS.md#a-host-or-a-region-dies-at-peak) a host's objects take 9 s, and a region's 22. Leaders are elected within 2 s. What follows is slow:
objects come back at about 12,000 a second, while the survivors refuse calls and clients retry them. We have not profiled it. The suspects are the
scans for boards and for chats' histories, which hold up a shard's one thread; admission control, which may take the backlog for a flood; and
standby hosts whose code has never been compiled.
