# Saying what is down

## The problem

In 0476bc1, `./tenure status` exited with 0 whenever a node answered, and both it and `/readyz` could say that all was well
during an outage. There were three separate gaps:

1. **A replica counted as healthy once it was through the restart gate and knew a leader.** One that then fetched checkpoint
   after checkpoint for ever was ready.
2. **An edge's readiness came from the cluster map**, which says where shards should be and not whether they work. An edge
   stayed ready while half the shards waited for `vouch`.
3. **`status` knew only what the coordinator told it.** The coordinators are a replicated group like any other, so the fault
   that makes shards wait for `vouch` often makes them wait too. The operator then saw a bare map.

It got past the tests because they used `/readyz` only to wait for something good. No test asked what it said while something
was bad, and `StatusTest` knew only one kind of trouble, the silent node.

## Slow or stuck

A large shard can rightly take an hour to refill, so the time spent says nothing. `ReplicaHealth` calls a replica stuck when it
has made no progress for 15 s, which is longer than any failover. That alone would have missed the refills that were found:
they made progress all the time, and began again. So a fourth download in a row also counts. A slow replica is reported with its
progress, but does not make `status` fail.

Each node judges its own replicas and puts only the troubled ones in its report, so the reports of a healthy cluster are no larger.

## When no coordinator answers

After two seconds without an answer, the node that was asked also asks every other node for its report, and after five it builds
the status from those. That costs a message to every node, but only when an operator asks during such an outage.

## How an edge knows

| Option | Verdict |
|---|---|
| Judge by its clients' failed calls | An edge that a load balancer has taken out gets no calls, and would never learn that it can serve again |
| Have the coordinator send its verdict down with the map | Silent when the coordinators are down too, and blind to an edge that is itself cut off, which is the case in which moving clients helps most |
| Ask every group | All-to-all traffic at a fixed rate |
| Ask a fixed sample | Chosen |

An edge watches at most 12 shards and 6 directory partitions. While all is well it sends at most 30 small messages every two
seconds, whatever the size of the cluster.

It fails `/readyz` when half of those shards or more are out of reach. With fewer down, every other edge would most likely say
the same, and taking them all out would turn a partial outage into a full one. It then answers 200 and lists what is down.

`/readyz` has two kinds of reader. A rolling restart must wait until the node's replicas could stand in for their peers, and a load
balancer should not care about that. On a node with several roles one answer cannot suit both, so load balancers now have
`/readyz/edge`, and `/readyz` keeps its stricter meaning.

## What is still not seen

`status` goes by reports, and makes no call of its own. It does not fail for a quarantined object, nor for a shard whose hosts all
reach the coordinator but none of the shard's replicas. In the second case it does name the hosts as not ready.
