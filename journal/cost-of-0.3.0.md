# What 0.3.0 does for the main job

These are three runs each of `peak` on 0af4bc01 and ca47a680, in turn, under the newer generator. The servers had 24 cores, and the run lasted 60 s.

| | 0af4bc01 | ca47a680 |
|---|---|---|
| Time that the cores waited for the hypervisor | 34%; 28%; 17% | 18%; 23%; 22% |
| CPU for a request, µs | 231; 156; 156 | 156; 153; 150 |
| Success | 65.6%; 95.3%; 99.7% | 100%; 99.7%; 99.99% |
| Warm write's median above the floor, ms | 8,970; 1,055; 389 | 270; 485; 92 |

Other tenants took so much of the machine that both versions were overloaded, so the waits say nothing. No answer was wrong. A request's CPU fell by 2 to 4% at most, where 30% is wanted.

A light load was timed on a quieter machine: `counters` at 3,000 writes a second, servers on 12 cores, 20 s after 25 s of warming up, three runs each in turn. A fan-out of messages ran on 16 other cores meanwhile.

| | 0af4bc01 | 63601ed3 |
|---|---|---|
| Median above the floor, ms | 5.3; 5.7; 5.5 | 3.1; 2.0; 2.0 |
| p99 above the floor, ms | 9.3; 9.9; 9.3 | 12.0; 6.8; 5.8 |
| CPU for a write, µs | 506; 552; 522 | 1,011; 931; 888 |

So waiting for no timer saves about 3 ms, and nearly doubles the CPU of a light load. It stops once half of the cores are busy.

Local changes have now been tried along the whole path: [the edge](the-edges-path.md), [the commit's decoding](decoding-commits.md) and [replication](the-tail-at-peak.md). None gained more than a few percent.
A [failover at peak](whose-time.md) did not get faster either, probably because it is limited by the cost of the backlog's calls, and not by claims.

## After the shorter paths

`peak` in full for 40 s, on the quiet machine, with the two commits in turn. fe17ccb1 has the edge's direct sockets, the host's packed cache, sorted runs and parcels.

| | 0af4bc01 | fe17ccb1 | Target |
|---|---|---|---|
| CPU for a request, µs | 170.7; 170.4; 171.9 | 157.1; 156.6; 154.0 | 0.7 of the first: missed |
| Warm write above the floor, p50, ms | 18.6; 17.7; 17.2 | 8.2; 7.7; 13.1 | |
| The same, p99 | 283; 50; 142 | 24.1; 19.3; 34.6 | 12: missed |
| The same, worst ten seconds | 414; 59; 217 | 27.9; 23.3; 41.2 | |
| Delivery, p99 | 220; 51; 152 | 24.5; 19.9; 36.1 | |
| Read, p99 | 238; 92; 142 | 81; 80; 87 | |
| Core-seconds that the hypervisor took | 94; 89; 76 | 23; 14; 148 | |

Every request succeeded. The old commit lost more time to the hypervisor in two of the three pairs, so its tails overstate the gain.
One loop for each core, which owns its sockets, objects and batches, was built too (90f15b1c). It saved 2 to 3% of the CPU and added 1.2 ms to the median, so it was taken out.

## A short soak

One run of `bench soak` on 63601ed3 lasted 7 minutes instead of 30, with the servers on 24 idle cores. It had no election and no wrong answer. After the first minute a store's folder held 4,982 to 6,941 MiB, for 4 GB of state.
The writes' p99 was 119 to 131 ms, but 358 in one minute. Resident memory rose in every minute, from 2,004 to 2,179 MiB, so it is not shown to be level.
