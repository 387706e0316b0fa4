# The baseline, as first measured

**The baseline is commit `817b123`**, the first version that serves calls end to end. [Later versions](benchmarks-until-0.2.0.md)
are measured against it, side by side. On one machine, with the servers on 24 cores:

- It **holds `peak` at 25,000 requests/s** within the waits that we require, in two runs of three.
  That is a quarter of the target.
- It **sustains 70,000 requests/s** without a failure, but a write's p99 is then 220 to 530 ms above
  the floor. At 100,000 it collapses.
- A warm write takes one round trip: its p50 is 3 to 7 ms above the floor at the healthy rates.
- One hot counter takes 60,000 writes/s. A write to one of many counters costs about 410 µs of CPU.

[docs/bench.md](../docs/bench.md) explains the workloads, the floor, and the checks. No run had a wrong answer.

## The machine

One virtual machine with 32 cores (`lscpu`: "AMD EPYC") and 125 GiB, running nothing else; a new one
for each batch of runs. Three processes, one per region, have every role, share one disk, and fsync.
Distance is simulated in the nodes' links. The settings are `dev`'s own, except that each 8 GiB heap
is fixed and touched in advance. The physical machine had other tenants: *stolen* is the CPU-seconds
that ours waited for it during a whole run, set-up included.

```sh
git checkout 817b123 && ./tenure build
DEV="--rtt 30,80,150 --jvm-option=-Xms8g --jvm-option=-XX:+AlwaysPreTouch"
bench() { taskset -c 24-31 ./tenure bench "$@"; }
```

## `peak`

Waits are in ms, as p50 / p99 / p99.9.

### 25,000 requests/s

```sh
bench peak --scale 0.25 --dev "$DEV" --dev-cores 0-23
```

The full shape at a quarter of the size: 125,000 active objects of a million, dormant objects and new
names, 9,450 sockets, 12,500 deliveries/s, measured for 60 s. No request failed or was retried.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Warm write | 36 / 236 / 244 | 36 / 235 / 238 | 36 / 235 / 238 |
| &emsp;above the floor | 5.0 / **42.0** / 105 | 4.7 / **12.6** / 78 | 4.5 / **13.4** / 50 |
| Cold write | 101 / 355 / 551 | 100 / 354 / 550 | 100 / 353 / 416 |
| &emsp;above the floor | 45 / 276 / 322 | 43 / 274 / 320 | 42 / 273 / 286 |
| Warm read | 0.7 / 152 / 228 | 0.7 / 152 / 225 | 0.7 / 152 / 226 |
| &emsp;above the floor | 0.7 / 81 / 107 | 0.7 / 78 / 85 | 0.7 / 78 / 85 |
| Cold read | 40 / 236 / 248 | 38 / 235 / 238 | 37 / 236 / 239 |
| &emsp;above the floor | 37 / 234 / 243 | 36 / 233 / 237 | 36 / 233 / 238 |
| Delivery | 38 / 162 / 234 | 37 / 161 / 204 | 36 / 161 / 234 |
| &emsp;above the floor | 5.2 / 38 / 93 | 4.9 / 12 / 25 | 4.7 / 11 / 24 |
| Server cores; µs per request | 12.0; 479 | 11.5; 461 | 10.7; 426 |
| Generator late, p99; most | 15.4; 100 | 1.1; 46 | 1.0; 34 |
| Stolen | 164 | 61 | 3 |

Run 1, the most disturbed, misses the 25 ms. Each run saw about 4,300 epoch changes on active objects.
Hosts release an object after 60 idle seconds, which would explain them; only the last third or so of
the measured time can show that, so a longer run would have more of it.

### 70,000 requests/s

```sh
bench peak --scale 0.7 --set objects.named=700000 --duration 40s --dev "$DEV" --dev-cores 0-23
```

350,000 active objects, 26,600 sockets and 35,000 deliveries/s. To save time there are 350,000 dormant
objects instead of 2.45 million, and 40 s are measured. No request failed or was retried.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Warm write | 90 / 599 / 2,347 | 56 / 534 / 746 | 50 / 292 / 461 |
| &emsp;above the floor | 20 / **527** / 2,269 | 8.8 / **451** / 635 | 8.6 / **223** / 400 |
| Cold write | 180 / 954 / 1,200 | 138 / 820 / 1,168 | 127 / 460 / 663 |
| &emsp;above the floor | 108 / 890 / 1,132 | 89 / 735 / 1,089 | 79 / 369 / 583 |
| Warm read | 22 / 466 / 2,368 | 3.2 / 416 / 680 | 2.6 / 236 / 409 |
| &emsp;above the floor | 15 / 452 / 2,349 | 2.5 / 405 / 627 | 2.2 / 216 / 389 |
| Cold read | 95 / 668 / 812 | 70 / 538 / 777 | 67 / 318 / 486 |
| &emsp;above the floor | 91 / 660 / 786 | 63 / 526 / 765 | 53 / 297 / 471 |
| Delivery | 92 / 517 / 596 | 65 / 514 / 616 | 60 / 285 / 445 |
| &emsp;above the floor | 22 / 443 / 497 | 9.4 / 438 / 506 | 9.0 / 210 / 370 |
| Server cores; µs per request | 18.3; 262 | 18.0; 258 | 18.1; 258 |
| Generator late, p99; most | 255; 497 | 282; 495 | 178; 441 |
| Stolen | 16 | 5 | 4 |

**The generator itself ran late here**, for a reason that we have not found, and its lateness is part of
every wait. These tails are an upper bound on the servers' own.

### Other rates, one run each

*Short* runs have no dormant objects, fill a tenth of the active ones, and measure 15 s (25 s at 85,000).
The run at 100,000 had a million named objects.

| Requests/s | Shape | Success, % | Warm write above the floor, p50 / p99 | Generator late, p99 | Cores | Stolen |
|---|---|---|---|---|---|---|
| 15,000 | short | 100 | 3.9 / 6.9 | 0.6 | 7.5 | 1 |
| 30,000 | short | 100 | 4.6 / 94 | 46 | 11.1 | 3 |
| 40,000 | full | 100 | 10.7 / 137 | 18 | 14.0 | 934 |
| 45,000 | short | 100 | 6.5 / 32 | 1.9 | 15.4 | 35 |
| 60,000 | short | 100 | 7.1 / 177 | 128 | 16.6 | 113 |
| 75,000 | short | 100 | 8.9 / 171 | 146 | 17.5 | 3 |
| 85,000 | short | 99.92 | 486 / 5,112 | 214 | 17.2 | 192 |
| 100,000 | fewer dormant | 6.7 | failed | 16,261 | 17.0 | 412 |

So both limits are coarse. With a punctual generator on a quiet machine, the first may be nearer 40,000.

## Counters

Three runs of this, each on a new cluster. Stolen: 1, 28 and 357.

```sh
taskset -c 0-23 ./tenure dev --data target/d $DEV &      # wait until it is ready
bench counters --warm-up 15s --duration 20s --cluster target/d
for rate in 5000 20000 60000 100000; do
  bench hot-counter --rate $rate --warm-up 4s --duration 10s --cluster target/d
done
```

Each cell gives runs 1, 2 and 3. The hot counter's floor is 30 ms.

| | Writes/s | Success, % | p50 above the floor | p99 above the floor | µs of CPU per write |
|---|---|---|---|---|---|
| `counters` | 20,000 | 100 | 4.2, 4.4, 7.0 | 7.1, 7.2, 25.8 | 398, 409, 422 |
| `hot-counter` | 5,000 | 100 | 3.3, 3.5, 4.0 | 5.8, 5.9, 7.6 | 286, 320, 385 |
| | 20,000 | 100 | 4.1, 4.4, 4.4 | 7.0, 8.3, 8.0 | 136, 154, 148 |
| | 60,000 | 100 | 5.8, 5.9, 19.2 | 13.7, 13.2, 45.4 | 89, 86, 92 |
| | 100,000 | 100, 58, 50 | 19, 12,558, 14,803 | 137, failed, failed | 65, 149, 169 |

With the roles in nine processes (`--hosts 1`, 2 GiB heaps, 15 s measured), a write of `counters` costs
481, 492 and 519 µs with UUIDv7 keys, and 606, 611 and 591 µs with `--set keys=opaque`.

### Where the CPU goes

One 22 s async-profiler sample of `counters` at 20,000 writes/s, on another, busy machine (364 µs a write):

- Applying the log, on three replicas: 23%. Half of that is inserting into RocksDB's memtable.
- Writing the log: 18%, half of it in `fdatasync`. The rest of replication: about 14%.
- The edges' HTTP threads: 20%. The hosts' loops: 11%. The links between nodes: 8%.
- The compiler: 2%. RocksDB's flushes: 2%. Garbage collection: 1%.
- Across all of these, 39% is in system calls, and 15% in `futex` alone: threads handing work to each other.

## Against the targets

| | Required | Aim | Baseline |
|---|---|---|---|
| `peak` on one machine, requests/s | 100,000 | | **Missed:** 25,000 within the waits; 70,000 at all |
| Warm write, p99 above the floor | 25 ms | 10 ms | Only at a quarter of the rate: 13, 13, 42. Aim missed |
| Cold write, the same | 450 ms | one more near round trip | Only at a quarter of the rate: 275. Aim missed |
| Delivery, the same | 60 ms | 20 ms | Only at a quarter of the rate: 11, 12, 38 |
| Success without faults | 99.99% | | Up to 70,000 requests/s; **missed** at the full rate |
| CPU per durable counter write | 90 µs | 40 µs | **Missed:** about 410 |
| One hot counter, writes/s | 20,000 | 100,000 | Met: 60,000. The aim held in one run of three |

Not measured here: `peak-cluster` and its cores, memory per object, and failover at peak.
