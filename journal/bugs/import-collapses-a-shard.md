# An import of new names collapses a shard

This is open. It was seen once, [on many machines](../many-machines-0.3.0.md), with the server of `6775bf8a`. No test shows it.

## What happened

Fifty generators created 40 million objects as fast as the cluster answered, about 80,000 a second. Each had up to 4,000 calls in flight, and sent a failed call again until it succeeded.
The cluster had 30 edges and 30 nodes that were host and store, each with four cores. Nothing was killed or cut off.

After three minutes, the hosts of shard 34 began to log `Shard 34 keeps answering too late: giving up 125054 objects`. Shard 22 followed, and shard 17 did so briefly and recovered.
For the next six minutes shard 34 served next to nothing. Hosts lost 449 tenancies on it, and 257 on shard 22. Its callers got 503 and 504, and some calls succeeded only after 350 s.

Seven seconds after the generators were stopped, `status` showed no problem. No generator reported a wrong answer in the logs that we kept, but the import was broken off, and nothing was read back.

## What we know of the cause

- The leaders of both shards also led two directory partitions each, and were coordinators. The 15 partitions were led from two regions, which had twelve stores.
- A client with a fixed number of calls in flight ends up with all of them on the slowest shard. That was about 40,000 calls from the shard's own region, and more from the others.
- A host that loses its tenancy claims every waiting object again, and so do the standbys in other regions. Over the last two minutes, the host on the leader's node made 2,600 claims a second and 17 commits.
- The coordinator counted 66,000 calls a second on shard 34, and about 90 on each of its neighbours. It ordered 128 shares out of the shard, and that order still stood when the load ended.
- The leader's node sent 43,000 frames a second, where its neighbour sent 11,000. None of its Java threads was more than 35% busy, and the thread of its machine's network was at 65%. We did not find the queue in which renewals waited.

So the work that a lost tenancy causes seems to be enough to lose the next one. The edge that we looked at shed no call in those two minutes.

## What avoids it

The same import went through on 30 nodes of seven cores with 5,000 calls in flight for each generator, with three lost tenancies.
It also went through on 45 stores of four cores, with 18 partitions and 1,300 calls in flight for each generator. We changed those three at once, so we cannot say which mattered.

A fix should probably bound the claims that a shard takes while its renewals are late, and refuse the other calls at once. We built none then. [The cause was found and fixed later](import-stops-a-shard.md).
