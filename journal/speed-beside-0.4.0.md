# Speed beside 0.4.0, on one machine

[BENCHMARKS.md](../BENCHMARKS.md#this-release) has the figures of `adae9137` and `a618a64b`, which took turns on a quiet machine. This page judges them, and keeps the runs that they replace. [Another](full-size-again.md) has the full size.

## The targets

The worst of three runs counts.

| | Must | `adae9137` | |
|---|---|--:|---|
| A region freezes: the last object is back | 6.4 s | 7.9 s | **Missed.** Its other runs took 6.7 s, and 0.4.0's 6.9 to 8.1 |
| &emsp;the others' p99 | 1 s | 0.83 s | Met |
| A host freezes: the last object is back | 4 s | 4.8 s | **Missed,** and no better than 0.4.0 |
| &emsp;the others' p99 | 500 ms | 551 ms | **Missed** |
| The longest owed wait on two cores a region | 10 s | 6.9 s | Met, in one run of `--faults known` alone |
| CPU for a request of `peak` | no worse | 82 µs, against 85 | Met |
| Its warm write's p99 | no worse | 13.8 ms, against 13.9 | Met. That run had one stall of 0.15 s, which was not traced |

## What stands in the way

- **The survivors' cores.** [Their compilers take five of the 24](what-a-takeover-costs.md#where-the-time-goes-now) for the seconds that count. Two designs were measured against that: fewer commits for each takeover, which is kept, and tighter pacing, which gained nothing.
- **The clients' queue follows from that.** In a region's loss, 141,000 of the 167,000 first writes waited for a connection, for 4.1 to 4.4 s at the median. Once they had one they took 0.45 to 0.64 s, where 0.15 is the floor. Under 0.4.0 it was 0.56 to 0.82 s.
- **A host's loss has not clearly changed.** In the two quiet pairs above, half of the objects were back 0.15 and 0.23 s later than under 0.4.0. So four more pairs compared `a24f3ed5`, from before the work on speed, with `bd6f1e2d`. The last object was back after 4.45\*; 4.37; 4.15; 4.05 s before, and 4.58\*; 3.93; 3.81; 3.81 s after. The others' p99 was 833\*; 456; 404; 428 ms, and 658\*; 466; 363; 365. The starred pair lost 3 to 4% to the hypervisor. So the work on speed has not slowed it on one machine, and its three quiet runs there meet both targets. That does not explain [the full size](full-size-again.md#what-the-faults-still-show), where the heirs were short of cores.

## What the changes cost

Through twelve sites, a write waits 5 ms less, and a request takes 8 to 22% more CPU in all. That is the price of [more packets](one-wait-for-company.md). The changes were timed only together here; their own pages have each alone, on a shared machine.

The first fixes of this round cost `peak` nothing that shows. In three pairs, `a24f3ed5` took 83; 86; 83 µs for a request against 89; 87; 82, and its p99 was 13.0; 13.4; 13.2 ms against 14.3; 13.8; 12.9.

## 0.4.0 beside 02eea3b8

A star marks a run in which other tenants took more than 0.5% of the machine's time.

| | `02eea3b8` | 0.4.0 | Target | |
|---|---|---|---|---|
| CPU for a request, µs | 166\*; 158; 158\* | 80; 87; 96 | half of the older | **Missed** in two runs |
| Warm write, p50 | 9.4\*; 7.1; 16\* | 6.1; 6.6; 7.2 | | |
| &emsp;p99 | 47\*; 16; 102\* | 12.8; 14.0; 15.9 | 12 | **Missed** |
| &emsp;p99 of the worst ten seconds | 89\*; 19; 165\* | 13; 15; 85 | 25 | **Missed** once, in a stall of 0.2 s |
| Delivery, p99 | 54\*; 17; 109\* | 12.8; 13.9; 16.1 | 15 | **Missed** once |
| First write to a new name, p99 | 307\*; 278; 390\* | 130; 132; 134 | 135 | Met |
| A host freezes: its last object is back, s | 7.3\* | 4.9; 5.9\*; 4.2 | 3 | **Missed** |
| &emsp;p99 of other objects' writes, s | 11.1\* | 0.8; 1.1\*; 0.38 | 0.25 | **Missed** |
| A region freezes: its last object is back, s | 21\*; 12\*; 23\* | timed out\*; 9.8\*; 6.6 | 5 | **Missed** |
| &emsp;p99 of other objects' writes, s | 23\*; 10\*; 19\* | 21\*; 2.7\*; 0.48 | 1 | Met only in the undisturbed run |

For the region, the older release ran on another day. In 0.4.0's first run there, other tenants took 23% of the machine, and 0.45% of the requests timed out.
