# 0.3.0 on many machines

## The questions

All [earlier figures](many-machines.md) from many machines are of `ec2bb6d`, without security. Since then leases have gone by share, shares move between shards, and the path of a call has been rewritten.
One machine of 32 cores carries a quarter of `peak-cluster` at most, has no network between its nodes, and has no cores to spare in a failover. So it cannot answer these:

1. On how few cores does `peak-cluster` hold with security on, and at what p99? That is 400,000 requests a second to 40 million objects, in five regions with 30 edges.
   The target is 224 cores and 25 ms above the floor, and `ec2bb6d` had 320 and 36. What does a room of 50,000 beside it change?
2. Does it hold while the cluster grows by half, and when it loses a host or a region? How soon are the stores level, and how long do calls wait meanwhile? Witnesses check the promises throughout.
3. What is the throughput at three sizes, as a share of linear? The target is 80%.
4. Do the smaller runs give reason to expect another result from 1,000 machines of one core? Only then is that run repeated.

The smallest size goes first. It tries the scripts, and chooses how to divide the cores among the roles.
