# Hosts beside their leader, or apart

## The problem

A host in the same process as its shard's leader hands over a batch without a packet, and the same goes for an edge and its host. But then a
runaway object or a long collection shares a process with Raft, and one death takes an owner and a leader at once. Every role has the same
code in both layouts, so this is a choice for the operator, and for `dev`'s default.

## Measured

`peak --scale 0.75` (75,000 requests/s) with 500,000 named objects, for 20 s, on 24 cores. The layouts took turns, at `3ad4169`. Waits are in ms above the floor.

| | One process a region | Edge, host and store apart |
|---|---|---|
| Warm write, p50 | 7.1, 7.8, 6.8 | 9.1, 8.3, 8.7 |
| &emsp;p99 | 12.5, 15.1, 12.6 | 17.9, 17.9, 17.4 |
| &emsp;p99.9 | 35.9, 20.5, 20.3 | 26.7, 28.7, 25.0 |
| Warm read, p50 | 1.6, 1.9, 1.5 | 2.3, 2.0, 2.3 |
| CPU per request, µs | 175, 175, 164 | 210, 197, 203 |

Apart costs a fifth more CPU, and 4 ms at p99. That is two more hops, each of which wakes a link's thread on both sides. In a failover the
difference goes the other way: a lone host's objects wait only for its tenancy to end, and a whole node's also for an election and its grace,
which is [about 0.7 s more](failover-time.md).

**`dev` keeps one process a region.** Separate hosts are for object code that is not trusted to behave, or that needs more cores than the stores.

## Apart was once far worse

At `156084f` separate processes had a median of 25 to 60 ms above the floor at 100,000 requests/s. We guessed at the links. But `dev` gave every process an equal heap, and
a store sized its cache of leases by that, so it went to RocksDB for a fifth of the time that it spent applying. And each of several hosts started loops enough for the whole
machine. With those mended the median is 13 to 15 ms in 24 processes, over a run in which a host dies. We changed them together, and cannot say how much each gave.

That did not carry over to another machine. There, [taking turns](benchmarks-until-0.2.0.md#a-host-or-a-region-dies-at-peak), the median before the kill was 50 ms at `156084f`,
and 41, 51 and 114 at `f6d5168`. So at the full rate, 24 processes on 24 cores are still too many.
