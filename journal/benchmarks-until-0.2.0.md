# The benchmarks until 0.2.0

This is the page of benchmarks as it stood before 0.3.0, with the targets of its time. [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.

On one machine, most figures are of `f6d5168`. Some are of the earlier `156084f` or the later `ec2bb6d`, and say so; the three do [much the same](#beside-the-version-before) when nothing fails
and all fits in memory. The baseline is `817b123`, the first that served calls end to end ([its own figures](baseline.md)).
[docs/bench.md](../docs/bench.md) explains the workloads, the floor and the checks. On one machine, with the servers on 24 cores, no run had a wrong answer:

| † is `156084f`, ‡ is `ec2bb6d` | Required | Aim | Baseline | Now |
|---|---|---|---|---|
| `peak`, requests/s | 100,000 | | collapses above 70,000 | 100,000 for ten minutes on 17 cores, and none failed |
| Warm write at that rate, p99 above the floor | 25 ms | 10 ms | | **Missed:** 26 over the ten minutes, and 69 in the worst. Short runs: 21, 22, **32** |
| Cold write, the same | 450 ms | one near round trip | 278 at a quarter of the rate | 135. Aim missed |
| Delivery, the same | 60 ms | 20 ms | | 27. Aim missed |
| CPU per durable counter write | 90 µs | 40 µs | 390 to 446 at 20,000/s | 56 with 1,024 clients on four cores†, and 82 at 120,000/s†; **missed** with 256 clients (106 to 127) and at 20,000/s (140 to 151) |
| One hot counter, writes/s | 20,000 | 100,000 | 60,000 | 100,000, but with a p99 of 228 to 1,177 ms above the floor |
| Host memory per active counter | 2 KiB | 600 B | 1,180 B | 656 B†. Aim missed |
| A host with 30,000 objects dies at peak | 4 s | 3 s | | **Missed:** 5.0 to 5.8 s‡ |
| A region is lost at peak | 10 s | 5 s | | **Missed:** 11 to 15 s‡, and 10.4 to 12.2 at half the rate‡ |
| `peak` with more state than memory holds, warm write | 25 ms | 10 ms | | **Missed:** 253. None failed |
| `peak` with the roles in separate processes, the same | 25 ms | 10 ms | | **Missed:** 142 at best |

On [many machines](#many-machines), 440 cores carried Quillroom's whole peak of 400,000 requests/s, and got over the loss of a region in 8.5 s with no failure. A warm write's p99 was 34 ms, which misses the 25.

## What the fixes after `d105f5d5` cost

`peak` at 30,000 requests/s, with 500,000 objects, for 30 s, on a virtual machine with 32 EPYC cores. Three runs of each commit took turns, and no request failed. `0b95d48` has nearly all of [the fixes](README.md).

```sh
taskset -c 24-31 ./tenure bench peak --scale 0.3 --set objects.named=500000 --duration 30s --dev "--rtt 30,80,150" --dev-cores 0-23
```

| | `d105f5d5` | `0b95d48` |
|---|---|---|
| CPU per request, µs | 261, 259, 236 | 256, 278, 303 |
| Warm write p99 above the floor, ms | 11.8, 10.2, 9.8 | 11.4, 12.2, 35.8 |
| Warm write p99.9 above the floor, ms | 18.8, 12.5, 12.7 | 23.4, 60.2, 54.2 |
| Cold write p99 above the floor, ms | 123, 122, 122 | 123, 124, 138 |

The median CPU is 7% higher, but the ranges overlap, and the machine was noisy: in the last run the generator itself was late. The p99.9 was higher in every run, and we have not looked for the cause. Security was off.

The same comparison was made again, on another such machine, for `1165ebf`. That has the fixes for floods, restarted hosts and half-working links, but not those that came of their review. Again no request failed.

| | `d105f5d5` | `1165ebf` |
|---|---|---|
| CPU per request, µs | 268, 291, 247 | 287, 276, 260 |
| Warm write p99 above the floor, ms | 11.9, 18.8, 10.1 | 12.4, 12.3, 10.2 |
| Warm write p99.9 above the floor, ms | 15.2, 24.3, 13.1 | 15.8, 97.7, 13.8 |
| Cold write p99 above the floor, ms | 124, 130, 122 | 124, 124, 122 |
| The whole run, with the cluster's start and the filling of objects, s | 151, 149, 146 | 160, 160, 160 |

The ranges overlap, except for the whole run, which takes 11 s longer. Part of that is the longer start of a new cluster; the rest was not traced. Nor was the one high p99.9.

A third comparison, on yet another machine, was for `1482678`. That has the fixes for what the testers found, but for the last few, which concern only calls between objects. No request failed.

| | `d105f5d5` | `1482678` |
|---|---|---|
| CPU per request, µs | 264, 255, 246 | 252, 265, 273 |
| Warm write p99 above the floor, ms | 12.9, 10.5, 10.0 | 9.8, 10.5, 11.0 |
| Warm write p99.9 above the floor, ms | 20.7, 13.3, 13.1 | 12.1, 37.7, 15.5 |
| Cold write p99 above the floor, ms | 122, 122, 121 | 122, 123, 123 |
| The whole run, s | 150, 146, 146 | 160, 159, 160 |

The median CPU is 4% higher, and the ranges overlap. In the last run 347 active objects changed their epoch with no fault. The machine's other tenants took most time in that run, but we have not traced it.

A fourth comparison was for `b5b0d95`, which adds the fixes for slow disks, changed jars and retried turns. No request failed, and no object changed its epoch.

| | `d105f5d5` | `b5b0d95` |
|---|---|---|
| CPU per request, µs | 260, 242, 247 | 301, 265, 287 |
| Warm write p99 above the floor, ms | 12.0, 10.1, 10.1 | 33.5, 10.9, 16.4 |
| Warm write p99.9 above the floor, ms | 15.3, 13.0, 13.4 | 58.7, 59.6, 22.4 |
| Cold write p99 above the floor, ms | 122, 122, 122 | 141, 123, 127 |
| The whole run, s | 155, 148, 149 | 162, 160, 160 |

The median CPU is 16% higher, the ranges do not overlap, and the tail is longer. The load generator's own CPU was 6% higher in those runs too, so a part may be the machine's. We have not traced the rest.

The last comparison was for `028abee`, which has all but the last few fixes, and with them the parser that keeps no names and the edge's bounds on one read. No request failed, and no object changed its epoch.

| | `d105f5d5` | `028abee` |
|---|---|---|
| CPU per request, µs | 267, 257, 237 | 274, 271, 254 |
| Warm write p99 above the floor, ms | 11.8, 10.4, 9.6 | 11.2, 13.0, 10.3 |
| Warm write p99.9 above the floor, ms | 22.0, 13.6, 11.8 | 19.5, 70.0, 13.7 |
| Cold write p99 above the floor, ms | 122, 122, 122 | 123, 123, 122 |
| The whole run, s | 152, 148, 146 | 162, 161, 159 |

The median CPU is 6% higher, and the ranges overlap, so the 16% above did not repeat. In all five comparisons, at least one run of the newer commit had a much longer p99.9, which we have not traced.
The extra commit before each [call that writes](bugs/call-chosen-by-the-clock-applies-twice.md#cost) was not measured.

## The machines

Virtual machines with 32 cores and 125 GiB, running nothing else, and a new one for every few sections. `lscpu` calls them "AMD EPYC", or in two cases "Intel Xeon".
Compare figures only within a table. Unless `DEV` says otherwise, three processes, one per region, have every role, share one disk, and fsync. Distance is
simulated in the nodes' links. The physical machines had other tenants: *stolen* is the CPU-seconds that ours waited during a whole run, set-up included.
Before `f6d5168` was measured on a machine, most of its memory was touched once. Waits are in ms above the floor, as p50 / p99 / p99.9.

```sh
taskset -c 0-23 ./tenure dev --data D --rtt 30,80,150 $DEV &
bench() { taskset -c 24-31 ./tenure bench "$@" --cluster D; }
SHORT="--set objects.named=500000 --set objects.filled=100000 --set share.dormant=0"    # a smaller population, to save time
```

## `peak` in full, for ten minutes

`bench peak --duration 10m`, once, at `f6d5168` on an EPYC: 100,000 requests/s to 500,000 active objects of four million, with 38,000 sockets and 50,000 deliveries/s.
No request failed or was retried, and nothing failed over. The servers took 17.3 cores, or 173 µs a request. The generator was 2.1 ms late at p99, and 93 s were stolen, two thirds of them in set-up.

| | Absolute | Above the floor |
|---|---|---|
| Warm write | 44 / 241 / 251 | 10.7 / **26.1** / 117 |
| Cold write | 87 / 330 / 344 | 54 / 135 / 217 |
| Warm read | 2.3 / 156 / 227 | 2.3 / 84 / 96 |
| Cold read | 47 / 241 / 251 | 44 / 123 / 161 |
| Delivery | 47 / 171 / 242 | 11.0 / 27.1 / 129 |

| Warm write, in minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 | 24.4 | 20.1 | **35** | **27** | 20.6 | **29** | 21.2 | 20.1 | **69** | **25.3** |
| p99.9 | 42 | 25 | 58 | 154 | 28 | 44 | 28 | 27 | 221 | 81 |

**The 25 ms are missed, narrowly, and there is almost no slack.** The median second has a p99 of 20 ms, and the worst 247. The bad minutes are mostly those in which compactions
took about two cores. The p50 stays between 10 and 12 throughout. The three stores grew from 10 to 35 GiB, which the page cache held.

Three runs of a minute at `156084f` had a p99 of 24, **85** and **145** ms, with 19, 168 and 460 s stolen: on a disturbed machine the tail follows the disturbance.

## Beside the version before

The two took turns on an EPYC, three times each. Each run started a cluster, and went through these in order.

```sh
bench counters --warm-up 12s --duration 8s
bench hot-counter --rate 100000 --warm-up 4s --duration 6s --set timeout=4s
bench peak $SHORT --warm-up 10s --duration 15s
bench counters-closed --warm-up 14s --duration 8s    # apart, on another EPYC: a new dev on cores 0-3, without --rtt
```

| | | `156084f` | `f6d5168` |
|---|---|---|---|
| `counters`, 20,000/s | CPU, µs a write | 152, 197, 159 | 151, 147, 140 |
| | p50 | 6.4, 7.0, 6.5 | 7.4, 7.4, 7.2 |
| | p99 | 9.9, 11.2, 10.1 | 12.4, 12.3, 11.8 |
| `hot-counter`, 100,000/s | CPU, µs a write | 57, 68, 56 | 57, 62, 54 |
| | p99 | 252, 2.3% failed, 1,124 | 228, 1,177, 365 |
| `peak`, 100,000/s | CPU, µs a request | 155, 162, 158 | 161, 162, 161 |
| | Warm write, p50 | 9.4, 10.4, 10.0 | 10.3, 11.6, 10.5 |
| | &emsp;p99 | 18.8, 21.6, 21.6 | 21.0, **32.1**, 22.1 |
| | &emsp;p99.9 | 31, 48, 29 | 30, 49, 32 |
| | Write to a new name, p99 | 135, 138, 139 | 137, 146, 138 |
| | Delivery, p99 | 18.9, 22.3, 22.0 | 21.2, 34.1, 22.3 |
| Stolen in those runs | | 3, 37, 13 | 14, 45, 21 |
| `counters-closed`, 256 clients | Writes/s | 31,900, 35,800, 32,200 | 32,200, 33,500, 27,100 |
| | CPU, µs a write | 109, 97, 109 | 108, 106, 127 |

At a light load a write costs a little less CPU, and **waits almost 1 ms longer**, or 2 at p99; we put both down to [the edge's polling less often](edge-speed.md#polling-just-ahead-of-the-batch).
`peak` was a little slower in each pair, but more was stolen from it in each, too. At 100,000/s the hot counter is at its limit in both versions, and some calls must be retried.
The closed loop was level once, and 7% and 16% slower twice, with nothing stolen; three short runs cannot tell whether that is the code.

### What the work for large clusters cost

`bench peak $SHORT --duration 60s`, in turns on a second Xeon, both driven by the later generator. No request failed, and at most 1 s was stolen in a run.

| 100,000 requests/s | `f6d5168` | `ec2bb6d` |
|---|---|---|
| CPU, µs a request | 175, 147, 159 | 154, 151, 166 |
| Warm write, p50 | 10.0, 7.2, 8.0 | 8.1, 7.3, 8.5 |
| &emsp;p99 | **172**, 12.1, 20.6 | **1,640**, **34**, 16.9 |
| &emsp;p99 of the median second | 17.9, 11.1, 12.4 | 12.7, 11.6, 14.8 |
| Generator late, p99 | 3.0, 1.1, 1.4 | 1,604, 1.1, 1.6 |

**These runs show no cost**, but they differ too much to show one of a few percent. The three bad p99s are stalls. In the worst, the generator itself was up to 2.4 s late
for eight seconds. The other two lasted about two seconds at a time, with the generator nearly on time. We did not find the cause of any.

## Beside the baseline

The baseline and `156084f` took turns on an EPYC, three times each, driven by the same generator. Each run started a cluster, and went through these in order.
The baseline had its heaps touched in advance (`--jvm-option=-Xms8g --jvm-option=-XX:+AlwaysPreTouch`). At most 11 CPU-seconds were stolen in any run.

```sh
bench counters --warm-up 15s --duration 10s
bench peak --scale 0.25 --set objects.named=125000 --set objects.filled=30000 --set share.dormant=0 --warm-up 12s --duration 20s
bench hot-counter --rate 20000 --warm-up 3s --duration 5s
bench hot-counter --rate 100000 --warm-up 4s --duration 6s --set timeout=4s
```

| Waits are above the floor | | Baseline | `156084f` |
|---|---|---|---|
| `counters`, 20,000/s | CPU, µs a write | 404, 446, 390 | 153, 153, 164 |
| | p50 | 4.2, 4.5, 4.3 | 6.4, 6.5, 6.7 |
| | p99 | 7.1, 8.0, 7.2 | 10.0, 10.0, 10.4 |
| `peak` at 25,000/s | CPU, µs a request | 450, 455, 472 | 241, 251, 270 |
| | Warm write, p50 | 4.5, 4.7, 4.7 | 6.2, 6.3, 6.6 |
| | &emsp;p99 | 8.9, 10.6, 10.7 | 9.9, 9.9, 10.3 |
| | &emsp;p99.9 | 13.5, 15.7, 27.0 | 13.7, 12.5, 13.5 |
| | Write to a new name, p99 | 279, 278, 281 | 124, 124, 125 |
| | Delivery, p99 | 9.0, 11.3, 10.7 | 9.8, 9.8, 10.3 |
| `hot-counter`, 20,000/s | CPU, µs a write | 140, 151, 140 | 98, 90, 104 |
| | p99 | 6.6, 6.8, 7.1 | 11.4, 9.8, 10.6 |
| `hot-counter`, 100,000/s | CPU, µs a write | 66, 74, 123 | 52, 55, 55 |
| | p99 | 39, 170, 40% failed | 20, **948**, 24 |

**At a light load a write waits 2 ms longer than in the baseline**, and up to 5 ms longer at p99. That is the price of [larger batches](batching.md) and of
[fewer wake-ups](edge-speed.md), which are what carries the full rate. For nodes on one core, see [the journal](one-core.md).

## Wait against load

![Wait against load, for the baseline and 156084f](plots/load.svg)

```sh
bench peak --set objects.named=900000 --set objects.filled=100000 --warm-up 6s --duration 15s --rates ...
```

On the Xeon; the plot's "now" is `156084f`. One set-up for each version, then the rates in this order. Both have 500,000 active objects, 400,000 dormant ones and 38,000 sockets. The baseline
has `DEV="--jvm-option=-Xms8g --jvm-option=-XX:+AlwaysPreTouch"`, and the same generator. No request failed or was retried. The first step of each
only warms the JVMs, and is not plotted.

| | Requests/s | Warm write | Cold write, p99 | Delivery, p99 | Cores | µs per request | Generator late, p99 |
|---|---|---|---|---|---|---|---|
| Baseline | (10,000) | 3.7 / 13.6 / 26 | 271 | 13.4 | 9.6 | 965 | 0.3 |
| | 10,000 | 3.2 / 5.2 / 6.7 | 269 | 5.3 | 6.9 | 690 | 0.3 |
| | 25,000 | 3.8 / **33** / 49 | 272 | 32 | 10.8 | 430 | 0.5 |
| | 40,000 | 4.0 / 7.0 / 9.4 | 271 | 7.1 | 12.8 | 320 | 0.9 |
| | 55,000 | 5.7 / **71** / 116 | 305 | **73** | 16.8 | 305 | 1.1 |
| | 70,000 | 6.2 / **46** / 68 | 282 | 45 | 17.2 | 246 | 2.1 |
| | 85,000 | 166 / **1,335** / 3,492 | **1,657** | **454** | 18.5 | 213 | 17 |
| `156084f` | (25,000) | 6.0 / 8.7 / 9.5 | 120 | 8.7 | 7.5 | 299 | 0.4 |
| | 25,000 | 5.6 / 8.4 / 9.4 | 120 | 8.5 | 6.3 | 254 | 0.4 |
| | 50,000 | 6.0 / 8.8 / 10.2 | 121 | 9.0 | 9.8 | 196 | 0.5 |
| | 75,000 | 6.8 / 10.4 / 12.7 | 123 | 10.6 | 12.9 | 172 | 0.9 |
| | 100,000 | 7.7 / 13.2 / 16.7 | 125 | 13.6 | 15.3 | 153 | 1.4 |
| | 115,000 | 11.3 / **400** / 621 | **516** | **374** | 19.1 | 166 | 1.9 |
| | 130,000 | 9.6 / 18.9 / 27 | 129 | 19.0 | 18.1 | 139 | 1.9 |
| | 150,000 | 23 / **201** / 275 | 322 | **204** | 20.1 | 134 | 127 |

- At 100,000 the required 25 ms is met. **The aim of 10 ms is missed** from 75,000 on.
- The step at 115,000 had a stall of two seconds; in its other seconds the p99 was 17 to 50 ms. The disk was written at 2.5 times the rate of the step
  before, which suggests compactions, but we did not find the cause. A step of 15 s can miss such an event, so 130,000 is not shown to hold.
- At 150,000 the generator is at its limit too, and its lateness is in every wait.
- At low load the baseline's median is about 2 ms better.
- A warm *read* has a p50 of 1 to 2 ms up to 100,000, but a p99 of 53 to 80 ms. With a flat popularity that p99 is 3.6 ms.

## A host or a region dies at peak

**Both targets are missed at the full rate.** At half of it a region was back in time on one machine, and [not on another](#at-ec2bb6d).

```sh
bench peak-host-loss $SHORT --duration 22s      # DEV="--edges 2 --hosts 5": 24 processes
bench peak-region-loss $SHORT --duration 30s    # DEV="--edges 4": 18 processes. At half: --rate 50000
```

The two versions took turns on one EPYC machine. The victims get SIGSTOP. *Before* is the warm writes of the nine seconds up to one before that, and *others*
are warm writes to other objects, from then on.

| Lost | Requests/s | Commit | Back after (s): half / 99% / all | Success, % | Before, p50 / p99 | Others, p50 / p99 | Cores | Generator late, p99 | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| A host: 33,000 objects | 100,000 | `f6d5168` | 5.2 / 7.4 / **7.9** | 100 | 114 / 786 | 375 / 3,084 | 19.5 | 24 | 130 |
| | | | 4.9 / 6.5 / **6.6** | 100 | 51 / 200 | 96 / 1,303 | 20.6 | 16 | 9 |
| | | | 5.1 / 6.7 / **6.9** | 100 | 41 / 142 | 96 / 1,455 | 20.7 | 11 | 2 |
| | | `156084f` | 6.9 / 9.5 / **10.5** | 100 | 50 / 194 | 125 / 5,292 | 20.6 | 78 | 1 |
| A region: 166,670 | 100,000 | `f6d5168` | 8.0 / 12.8 / **14.1** | 100 | 291 / 3,867 | 651 / 9,478 | 19.9 | 3,256 | 40 |
| | | | 8.3 / 13.6 / **15.1** | 99.9998 | 569 / 2,916 | 788 / 13,222 | 19.9 | 2,521 | 83 |
| | | | 8.1 / 12.5 / **13.0** | 100 | 69 / 193 | 379 / 7,348 | 20.3 | 2,146 | 2 |
| | | `156084f` | 13.6 / 30.1 / **timed out** | 98.2 | 197 / 1,671 | 8,774 / failed | 18.9 | 12,870 | 87 |
| | 50,000 | `f6d5168` | 5.9 / 8.2 / 8.3 | 100 | 10 / 19 | 128 / 850 | 18.0 | 564 | 3 |
| | | | 5.8 / 7.6 / 7.8 | 100 | 9 / 17 | 127 / 985 | 17.6 | 691 | 0 |

![Goodput and wait while a host is lost, at second 30](plots/host-loss.svg)

- **The machine is the limit.** These runs need the roles in separate processes. At the full rate those take about 20 of the 24 cores, and **miss the 25 ms before anything
  is killed**. Little is left for making up a backlog, and 20 s after a region's loss the p99 was still 3 to 5 s. The generator is saturated too, and its lateness is in these times.
- No object can be back before the tenancy ends, which takes 2.5 s. Once a region is gone, every write also takes up to 120 ms longer than its floor.
- On the Xeon, `156084f` took 9.2 and 9.4 s for a host, 22 and 24 s for a region, and 16 s for a region at half the rate.
  [The journal](failover-time.md#at-full-size) says what changed. Its times, such as 4.4 to 4.7 s for a host, are from that machine.
- The plot's first ten seconds are JVMs that meet the full rate for the first time.

### At `ec2bb6d`

The same commands on the second Xeon, with the generator of `ec2bb6d`. At most 1 s was stolen in a run, and no request failed.

| Lost | Requests/s | Commit | Back after (s): half / 99% / all | Before, p50 / p99 | Others, p50 / p99 | Cores | Generator late, p99 |
|---|---|---|---|---|---|---|---|
| A host: 33,000 objects | 100,000 | `ec2bb6d` | 4.7 / 5.7 / **5.8** | 21 / 41 | 32 / 761 | 20.4 | 12 |
| | | | 4.4 / 5.5 / **5.6** | 16 / 29 | 26 / 650 | 20.4 | 4 |
| | | | 4.0 / 4.9 / **5.0** | 17 / 33 | 22 / 402 | 20.0 | 2 |
| A region: 166,670 | 100,000 | `ec2bb6d` | 11.3 / 14.8 / **15.3** | 17 / 36 | 147 / 3,815 | 19.6 | 523 |
| | | | 9.7 / 13.1 / **13.5** | 18 / 40 | 148 / 2,279 | 19.7 | 807 |
| | | | 7.7 / 10.4 / **10.8** | 9 / 19 | 128 / 789 | 17.9 | 366 |
| | | `f6d5168` | 9.1 / 12.6 / **13.2** | 22 / 55 | 427 / 6,890 | 18.4 | 6,615 |
| | 50,000 | `ec2bb6d` | 8.4 / 11.8 / **12.2** | 7 / 11 | 132 / 3,766 | 14.7 | 3,471 |
| | | | 7.2 / 9.9 / **10.4** | 8 / 12 | 127 / 662 | 16.6 | 367 |
| | | | 7.4 / 10.0 / **10.4** | 7 / 12 | 127 / 732 | 16.3 | 456 |
| | | `f6d5168` | 6.8 / 9.7 / **10.04** | 8 / 13 | 126 / 474 | 16.9 | 244 |

- **A region is back no sooner than before.** Here each region has one shard, so the nearest takes all of the lost one's objects. At the full rate the cluster is
  back to its usual waits within the run: in the last three seconds the p99 was 201 to 254 ms, against 7,242 at `f6d5168`.
- **At half the rate both versions miss the 10 s here**, where the EPYC took 8. We did not find out whether that is the machine or the later generator.
- A host's loss was not run at `f6d5168` on this machine, so some of the gain may be the machine's. In the second run of a region, every node's counters were read each second.

### With more connections

Is the region's time the generator's? Only in part. These runs are at `f3509a7` and 50,000 requests/s, with the servers on **20** cores, `--set kill.connections=N`, and
`net.ipv4.ip_local_port_range` widened to 13000-65535. No request failed. In the starred runs other work shared the cores.

| `kill.connections` | `--edges` | Back after (s): half / 99% / all | Others, p50 / p99 | Cores | Generator late, p99 |
|---|---|---|---|---|---|
| 18,000 | 4 | 9.7 / 14.6 / **15.0** | 130 / 831 | 16.6 | 561 |
| 36,000, the workload's own | 4 | 7.6 / 10.3 / **10.6**\* | 129 / 694 | 15.1 | 431 |
| 54,000 | 4 | 7.2 / 9.8 / **10.02** | 129 / 869 | 16.0 | 582 |
| | | 7.3 / 9.6 / 9.95\* | 130 / 811 | 15.5 | 512 |
| | | 9.0 / 12.4 / **12.7**\* | 134 / 1,235 | 15.6 | 693 |
| 100,000 | 6 | 8.1 / 11.3 / **11.8**\* | 138 / 2,253 | 16.7 | 541 |

Fewer connections cost seconds, but more gain half a second at best. By then both loops of the one host that inherits the region are full, at about 35,000 claims a second.
[The journal](failover-time.md#why-a-region-takes-10-s-on-one-machine) has the threads' figures, and six more runs with the usual range of ports, which took 11 to 24 s.

## Failover beside `0476bc1`

These runs use the commands above, with the servers on 24 cores and the newer commit's generator on 8. The two versions took turns, three runs each, and the worst run counts. No answer was wrong.
The machines were older EPYCs (family 25) that **cannot carry 100,000 requests/s cleanly in either version**: before the fault, warm writes already had a p99 of 60 to 1,200 ms above the floor.
So do not compare these rows with the tables above. A star marks a run in which other guests took over 100 s of CPU. Times are in seconds, and misses are bold.

| | Must | `0476bc1` | New | Commit | Verdict |
|---|--:|---|---|---|---|
| A host with 33,000 objects freezes at 100,000 requests/s: until the last acknowledges a write | 3.5 | **5.7, 7.0, 7.2** | **6.9, 5.4, 6.9** | `cbdee7d` | Missed, and no gain |
| &emsp;until half have | | 4.4, 4.7, 5.2 | 4.0, 4.0, 4.2 | | |
| &emsp;other objects' p99 above the floor | 0.05, given room | 0.7, 1.6, 2.6 | 2.5, 3.6, 5.2 | | Worse. There was no room |
| A region with 167,000 objects freezes at 100,000 requests/s: until the last | 6 | **15.5, 14.6, 23.9\*** | **14.2, 13.2, 11.9\*** | `8f65d44` | Missed |
| &emsp;until half | | 10.2, 9.5, 14.8\* | 7.9, 7.5, 7.8\* | | |
| &emsp;other objects' p99 above the floor | 0.05, given room | 2.8, 2.2, 9.9\* | 12.0, 7.8, 20.8\* | | Worse. There was no room |
| &emsp;until the last, at a later commit on another machine | 6 | not run | **21.1\*, 15.0, 10.6** | `61f4554` | Missed |
| A host with 30,000 objects and no other load freezes | 2.5 | **3.5, 3.5, 3.4** | 2.41, 2.38, 2.48 | `72691a0` | Met, narrowly |
| A region with 30,000 objects and no other load freezes ([eight cores](#the-seconds-after-a-loss)) | 4 | **7.4** | 3.4, 3.4 | `3300630` | Met, in two runs |
| A region returns at 7,000 requests/s: the longest wait (eight cores) | 1 | not run | 0.7 | `3300630` | Met there, but missed on [separate machines](#the-seconds-after-a-loss). Not measured at `peak` |

[Overload beside `0476bc1`](#overload-beside-0476bc1) has the targets for floods and for survivors that are short of cores. Objects on untouched shards were not measured apart from the other objects.

- **The cores limit both failovers at the full rate.** From the third second after the fault the servers use 20 to 22 of their 24 cores. After a region's loss the heir's link thread and object loops wait for a core 30 to 50% of the time,
  and after a host's loss the busiest of the edges' HTTP threads wait 75% of it. The [stall recorder](../docs/stalls.md) puts most stalled time down to the scheduler.
- **Lost objects start to come back sooner, but the others wait longer.** From the sixth to the tenth second after a region's loss, the undisturbed runs acknowledged 54,000 to 97,000 requests/s, against 86,000 to 151,000 for `0476bc1`.
  A variant with [more tolerant limits](waiting-for-admission.md) (`680f4ca`), run in turns with `61f4554`, cut the others' p99 from 12 or 13 s to between 3.2 and 5.5, but took 17.8, 17.3 and 15.1 s for the last object.
- **Requests failed in two of these runs**, both of which were over 10 s behind before the fault: 0.007% in the starred run of `8f65d44`, and 0.40% in that of `61f4554`.
- An earlier set for the host, at `72691a0`, took 6.0 and 6.8 s, and the third run's time was not recorded. Beside it `0476bc1` took 7.7\* and 6.8 s, and failed 46% of the requests in a run with 1,528 s stolen.
- At 50,000 requests/s, the earlier `c26ed38` had a region's last object back after 10.2\*, 9.0 and 8.2 s, against 16.4\*, 10.7 and 10.6: about 1.7 s sooner.

### The seconds after a loss

These runs show [the waits that were taken out afterwards](the-seconds-after-a-loss.md). *Before* has leases by share and the shorter timers. Each figure is one run, in seconds until the last lost object had acknowledged a write.
No request failed. **None of them is at the full rate of `peak`.**

A whole cluster and its generator on one virtual machine of eight cores, with 30, 80 and 150 ms between the regions, the versions in turns:

| Frozen | `0476bc1` | Before | `3300630` |
|---|--:|--:|--:|
| A host with 30,000 objects, and no other load | 3.2 | 2.3, 2.2, 2.3 | 2.1, 2.2 |
| A region with 30,000 objects, and no other load | 7.4 | 3.8, 4.2 | 3.4, 3.4 |
| A region with 33,000 objects, at 20,000 requests/s | 6.4 | 5.2, 4.9 | 4.2, 4.1 |

That machine was at its fastest. A second one, whose speed varied with its neighbours, took 2.7 to 4.4 s for the idle host and 4.6 to 6.1 s for the idle region before, and 2.9 to 3.3 s and 3.7 s afterwards.

The longest wait of any request when a region returns at 7,000 requests/s, on the second machine. While the region is away, the longest in each second is 0.5 to 0.6 s.

| | Before | `3300630` |
|---|--:|--:|
| It thaws after 15 s, and its clients return at that moment | 1.2 | 0.7 |
| It restarts, and its clients return once it is ready | 1.1 | 0.7 |

Five regions of separate machines, each region with two nodes that are host and store and one edge, all of two cores, at 16,000 requests/s and with Linux's default settings:

| | `0476bc1` | Before | Now |
|---|--:|--:|--:|
| A node with 8,000 objects freezes, and it also led their shard | 4.5 | 4.3 | 3.3, 3.4, 3.7 |
| A region with 16,000 objects freezes | 5.9 | 7.3 | 4.5, 5.4, 6.2 |
| That region thaws: warm writes' p99 above the floor in the worst second | 2.0 | 1.2 | 1.2, 1.1, 1.0 |

These were not run in turns. In the two slower runs for the region, other guests took 10 to 35% of the time of one new leader's machine, which was then full, as was the edge that the region's clients moved to.
Those two runs also had later changes to admission and storage, and we have not ruled them out as a cause.

### What the fixes cost when nothing fails

`bench peak $SHORT --rate 70000 --duration 30s`, with `DEV="--edges 4"` and without security, in turns on one of the family 25 machines. We tried no rate between this one and the 100,000 that they cannot carry cleanly.
No request failed, and nothing failed over. Waits are in ms above the floor.

| | `0476bc1` | `cbdee7d` |
|---|---|---|
| Warm write, p50 | 18.6, 15.2, 21.1 | 18.7, 21.1, 20.5 |
| &emsp;p99 (must be 15 at the full rate) | **50, 28, 56** | **139, 56, 52** |
| &emsp;p99.9 | 74, 36, 78 | 242, 73, 68 |
| &emsp;p99 of the worst ten seconds (must be 40) | **59**, 31, **59** | **195, 58, 54** |
| Cold write, p99 (must be 250) | 175, 148, 182 | **320**, 179, 183 |
| Delivery, p99 (must be 35) | **48**, 28, **53** | **133, 53, 50** |
| CPU per request, µs | 270, 273, 269 | 278, 274, 272 |
| Stolen, s | 22, 2, 10 | 2, 15, 9 |

Both versions miss the targets here, on 19 cores. The new one takes about 1.6% more CPU, and its median p99 lies within the old one's range. **But its worst run is much worse**, on a quiet machine: for four seconds the p99 was 146 to 291 ms.
In that run the stall recorder saw 14 stalls of threads that were computing (0.8 s in all) and 15 of threads that waited for a core (1.0 s), and in the other two it saw none. We did not find the cause.
So these runs do not show that the main job is no slower than before.

## More state than memory, a slow disk, and a flat tail

```sh
bench peak-large --set objects.named=1000000 --set objects.filled=1000000 --set share.dormant=0 --set share.socket=0.4 \
  --warm-up 15s --duration 90s --rates 100000,100000     # DEV="-- --cache-bytes=268435456 --object-bytes=268435456"
bench peak $SHORT --duration 30s                         # dev under bench/slow-fsync 5
bench peak-flat $SHORT --set objects.named=1000000 --set connections=13500 --duration 30s
```

One run each, at 100,000 requests/s. There are no dormant objects, so the cold writes are to new names.

| | | Warm write | Cold write, p99 | Delivery, p99 | Success, % | Cores | Generator late, p99 |
|---|---|---|---|---|---|---|---|
| `f6d5168`, EPYC | `peak-large`, tables in the page cache | 29 / **177** / 283 | 311 | **174** | 100 | 20.3 | 3.1 |
| | &emsp;then with most of that taken away | 34 / **253** / 415 | 427 | **248** | 100 | 20.3 | 5.2 |
| `156084f`, Xeon | `peak-large`, in the page cache, for 60 s | 1,676 / **13,976** / 14,213 | **14,098** | **158** | 99.9998 | 18.5 | 2.1 |
| | 5 ms added to each fsync | 13.5 / 19.8 / 23.8 | 140 | 20.0 | 100 | 16.0 | 1.6 |
| | A million objects, equally popular | 7.1 / 11.6 / 14.6 | 126 | 11.3 | 100 | 13.9 | 0.7 |

**`peak-large` now keeps up, but misses the 25 ms and the 60 ms**, and ran for three minutes, not ten. A request that must load its object's state counts as warm. For the second step another
process took memory until, some 20 s in, 5 GiB of page cache was left for 19 GiB of tables; the nodes then read 120 to 165 MB/s from the disk. Most of the wait is there
without that, so the limit seems to be the cores: loads bring the servers to 20 of the 24. [The journal](large-state.md) has ten minutes at lower rates.

## Changing traffic, and storage past the key window

These runs are small: three nodes on six cores of a virtual machine, and the generator on two more. **The targets are set for 100,000 requests/s on 24 cores, where they have not been measured again.** No request failed, no answer was wrong, and nothing failed over.
In the runs marked *contended*, other virtual machines made the same work cost more than twice the CPU, and by varying amounts. Waits are those of warm writes, in ms above the floor. Each row is one run.

```sh
bench peak-changing --scale 0.15 --set objects.named=125000 --set objects.filled=20000 --set connections=4000 --duration 2m
```

| 7,500 to 15,000 requests/s | | p50 / p99 / p99.9 | p99 of the worst ten seconds | Cores | Stolen, s |
|---|---|---|---|---|---|
| Quiet | `0476bc1` | 3.8 / 6.5 / 8.8 | 6.9 | 1.57 | 0 |
| | `83e0f3d` | 3.8 / 6.5 / 8.2 | 7.0 | 1.58 | 0 |
| Contended, and with no dormant objects | `0476bc1` | 7.2 / **27** / 89 | 38 | 3.57 | 32 |
| | with the stall recorder, before the other changes | 8.5 / **36** / 89 | **48** | 3.87 | 38 |
| | the same without the recorder | 8.5 / **34** / 94 | **59** | 3.99 | 19 |

With cores to spare, both versions meet the 15 and the 40 ms, and do not differ. Without, both miss the 15. [The journal](stalls.md) says what made those seconds bad, and measures the one real stall that we found, the heap's growth in a rush.

### Past the key window

![Disk, memory and waits over time, for 0476bc1 and the new version](plots/level-storage.svg)

**The key window was shortened** from an hour, so that runs of minutes pass it several times.

```sh
bench counters --rate 8000 --duration 5m    # DEV="--jvm-option=-Xmx1g -- --key-window=1m --checkpoint-bytes=4000000", both versions at once
bench peak-large --scale 0.1 --set objects.named=230000 --set objects.filled=150000 --set connections=4000 --duration 8m
# DEV="--jvm-option=-Xmx1g -- --cache-bytes=134217728 --object-bytes=40000000 --key-window=2m", in a cgroup of 5,000 MiB
```

| | `0476bc1` | New |
|---|---|---|
| Counters: the tables after the first window, MiB | 47 to 138, up and down | 49 to 64 |
| &emsp;bytes for each write on one replica: flushed + compacted | 35 + 11 | 36 + 1 |
| `peak-large`: the same | 208 + 413 | 212 + 364 |
| [One shard alone](expiring-rows.md): bytes written, and µs of RocksDB's CPU, for each write | 562, 5.6 | 454, 4.1 |

With counters, disk and memory are level after one window. In `peak-large` memory is level and the waits show no trend, but **the tables keep growing in both versions**, from 1.6 to 3.1 GiB: chats keep 10,000 messages and objects 4,096 events, and
few have that many yet. The limit left less than 1 GiB of page cache for those tables and 1.8 GiB of logs, and the nodes read about 10 MB/s from the disk.

| `peak-large` at 10,000 requests/s | | p50 / p99 / p99.9 | p99 of the worst ten seconds | p99 of the median second | Cores | Stolen, s |
|---|---|---|---|---|---|---|
| Contended, 8 minutes (the plot) | `0476bc1` | 8.5 / **47** / 110 | **165** | 21 | 4.33 | 140 |
| | new, before the heap grew gradually | 13.8 / **44** / 71 | **69** | 34 | 4.50 | 251 |
| Quiet, 130 s | `0476bc1` | 3.8 / 6.6 / 8.9 | 7.4 | 6.5 | 1.91 | 0 |
| | `83e0f3d` | 3.8 / 6.6 / 7.9 | 6.7 | 6.5 | 2.03 | 0 |

On the quiet machine, with two thirds of the cores idle, both meet the 25 ms and wait alike. The new version took 6% more CPU there; one pair of runs cannot say whether that is the code.
**On the contended machine both miss it.** The new version's usual second was worse, with nearly twice as much stolen.

## Counters

One run each, of `156084f` on the Xeon.

```sh
bench counters --rates 60000,60000,120000,20000 --warm-up 6s --duration 12s
bench counter-memory               # DEV="--hosts 1"
```

| Writes/s | Wait | Cores | µs of CPU per write | Generator late, p99 |
|---|---|---|---|---|
| 60,000, just after the start | 6.2 / 9.3 / 12.0 | 6.3 | **105** | 0.3 |
| 60,000 | 6.3 / 9.4 / 10.8 | 5.6 | **93** | 0.3 |
| 120,000 | 7.2 / 11.3 / 19.6 | 9.8 | 82 | 0.8 |
| 20,000 | 5.5 / 8.0 / 9.0 | 2.7 | **136** | 0.3 |

No write failed. The required 90 µs is met at 120,000 writes/s, and **missed** at 60,000 and at the workload's own 20,000. **The aim of 40 is missed.**

Each of 300,000 active counters takes **656 bytes** of the hosts' live heap. The required 2 KiB is met, and **the aim of 600 is missed**.

## Calls between objects

`node bench/calls/run.mjs`, and the same with `--tree` and a checkout of `0af4bc01`, three times each in turn. Three nodes, 30, 80 and 150 ms apart, share five cores of an AMD EPYC with the client, while the machine's other cores are overloaded.
Each turn writes and calls a counter, and every answer is checked. The table gives the lowest and the highest of the three runs.

| | `0af4bc01` | Atomic | `independently()` |
|---|--:|--:|--:|
| Median wait with one near call, in ms | 104 to 106 | 103 to 105 | 103 to 104 |
| With three near calls | 239 to 246 | 103 to 106 | 171 to 172 |
| With one call 80 ms away | 236 to 239 | 369 to 376 | 233 to 237 |
| Turns a second that call one near callee | 2,228 to 2,243 | 9.4 to 9.8 | 2,167 to 2,258 |
| The same, 80 ms away | 1,053 to 1,066 | 2.8 | 1,034 to 1,080 |

A wait is measured for 3 s with one caller, and a rate for 5 s. Atomic calls have 8 callers, and the callee's lock limits their rate. The others have 256 callers, and the callers' waits limit those rates, so they are not the most that a callee can take.
With reading calls, 256 callers make 5,847 to 6,316 turns a second, and 3,352 to 3,364 on `0af4bc01`.

## Beside the peers

`bench/peers/run --server-cores 0-3 --client-cores 4-7` at commit 156084f, on another, otherwise idle virtual machine: 8 cores of
an AMD EPYC (family 26), where a sync takes 0.2 ms. One client adds to durable counters in a closed loop, with 5,000 names (Zipf)
or one. Each system has four cores for all its replicas, with no distance between them. Cells list three rounds of 10 s. No write
failed, and no answer was wrong.

| Names | System | Clients | Writes/s | CPU per write, µs | p50, ms | p99, ms |
|---|---|--:|--:|--:|--:|--:|
| Zipf | Tenure | 1,024 | 63,922 / 65,122 / 67,096 | 57 / 56 / 55 | 14 / 14 / 14 | 43 / 39 / 38 |
| | etcd, gRPC | 1,024 | 50,420 / 51,507 / 46,758 | 71 / 70 / 77 | 20 / 19 / 21 | 35 / 36 / 40 |
| | etcd, JSON | 1,024 | 17,424 / 19,641 / 16,238 | 219 / 193 / 236 | 57 / 51 / 62 | 98 / 88 / 110 |
| | workerd | 128 | 5,368 / 5,605 / 5,200 | 399 / 380 / 415 | 9 / 10 / 10 | 197 / 177 / 204 |
| | Restate | 256 | 1,073 / 924 / 880 | 2,848 / 3,394 / 3,291 | 14 / 18 / 18 | 2,137 / 2,481 / 2,810 |
| One | Tenure | 1,024 | 51,926 / 59,285 / 65,260 | 42 / 35 / 32 | 20 / 17 / 15 | 29 / 26 / 25 |
| | etcd, gRPC | 1,024 | 61,129 / 55,417 / 54,004 | 57 / 64 / 66 | 16 / 18 / 18 | 30 / 32 / 33 |
| | etcd, JSON | 1,024 | 19,603 / 23,093 / 18,859 | 195 / 165 / 203 | 51 / 43 / 53 | 87 / 81 / 96 |
| | workerd | 32 | 2,498 / 2,434 / 2,380 | 284 / 293 / 299 | 12 / 12 / 13 | 26 / 25 / 25 |
| | Restate | 16 | 241 / 217 / 185 | 7,261 / 8,181 / 9,887 | 62 / 74 / 82 | 120 / 147 / 141 |

Only etcd over gRPC comes close. With many names Tenure writes about 30% more, with a slightly worse p99. With one name they are
level: etcd won the first round, and Tenure, on about 60% of etcd's CPU a write, the other two. These are
[not like for like](../bench/peers/README.md#what-each-one-does-for-a-write): etcd (3.4) runs no code of yours, workerd keeps one copy,
and Restate journals every call. Waits in a closed loop are mostly queueing. Do not compare these figures with those from the other machines.

## A huge room, and overload

The room's three runs are of commit `44ac51b`, on an EPYC.
No run had a wrong answer. [docs/bench.md](../bench/README.md#floods) defines the figures.

### 50,000 clients in one room

```sh
./tenure bench room --dev "--rtt 30,80,150 --edges 2 --hosts 2" --set kill=owner,edge --set aftermath=12s
```

Servers and listeners share all 32 cores, so the listeners' own delay is in every wait. Joins are paced over 20 s.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| All joined, history read, after (s) | 20.3 | 20.3 | 20.3 | 30: met |
| One join, p50 / p99 (ms) | 253 / 1,090 | 172 / 647 | 170 / 623 | |
| Deliveries/s | 962,000 | 1,038,000 | 948,000 | 20 posts/s, at random |
| Above the floor, p50 / p99 / p99.9 (ms) | 50 / **143** / 185 | 46 / **117** / 149 | 40 / **104** / 130 | 250: met. Aim of 100 **missed** |
| &emsp;absolute | 120 / 222 / 268 | 115 / 202 / 236 | 109 / 188 / 219 | |
| &emsp;p99 above the floor in the first 30 s | 266 | 112 | 108 | |
| Cores: servers; listeners | 10.4; 8.4 | 11.1; 8.6 | 10.4; 8.0 | |
| Idle socket: live heap + direct (KiB) | 3.0 + 1.4 | 3.0 + 1.0 | 3.0 + 1.1 | 10: met |
| &emsp;growth of the resident set | 195 | 224 | 208 | |
| Owner killed: all hear again after (s) | 3.3 | 3.3 | 3.1 | 10: met, and no socket dropped |
| Edge killed: its 8,334 hear again after (s) | 2.1 | 2.1 | 1.8 | no gap: met |
| Stolen | 198 | 8 | 1 | |

The resident set includes garbage, which ZGC leaves while a heap has room. We did not try how small a heap would do.

One run of `156084f`, on the Xeon: all joined in 20.3 s; 1,059,000 deliveries/s at 38 / **118** / 162 ms above the floor; 2.8 KiB of live heap
a socket, and 55 of resident set; all heard again 3.1 s after the owner was killed, and 1.6 s after an edge was.

### Five times capacity, for a minute

These are of `6f32735`, and the plain counter's of `28817f1`. Each run had a virtual machine of its own with 8 cores, and their
speeds differ. No answer was wrong, every error was a refusal, and no epoch changed.

```sh
./tenure bench hot-flood --dev "--rtt 30,80,150"
taskset -c 4-7 ./tenure bench flood --dev "--rtt 30,80,150" --dev-cores 0-3
taskset -c 4-7 ./tenure bench hot-counter-flood --dev "--rtt 30,80,150" --dev-cores 0-3   # and on 5 cores
```

| Misses are bold | One object of 1 ms | The cluster, on 4 cores | One plain counter, on 4; 5 cores | Target |
|---|---|---|---|---|
| Capacity, writes/s | 893, 949, 961 | 53,600, 52,400, 64,200 | 54,900; 97,000 | |
| Sent of the 5 times offered | 5.0, 5.0, 5.0 | 2.6, 2.8, 2.6 | 2.6; 1.9 | |
| Attempts, times capacity | 30, 30, 30 | 6.6, 6.8, 5.8 | 6.2; 3.7 | |
| Goodput, % | 100, 97, 98 | **68**, 83, 99 | 107; 124 | 80 |
| &emsp;further, acknowledged after 2 s | 1, 1, 1 | 4, 7, 7 | 4; 1 | |
| Refusal, p99 (ms) | 500, 500, 498 | 979, 1,172, 1,040 | 696; 639 | |
| &emsp;longest | 514, 725, 750 | **1,319**, **2,130**, **1,360** | 983; **1,417** | 1,000 |
| Same host's other objects, p99 above the floor (ms) | 23, 22, 13 | | **487**; **485** | 25 |
| &emsp;other hosts' | 17, 18, 8 | | **342**; **676** | 25 |
| &emsp;the same host's success, % | 100, 100, 100 | 99, 98, 99 | 99.6; 99.1 | |
| Normal again after (s) | 3, 3, 3 | 3, 4, 5 | **6**; 3 | 5 |
| Light clients' success over HTTP, % | 95, 94, 96 | 98, 90, 98 | 97; 98 | |
| &emsp;over sockets | 97, 91, 98 | 97, 91, 95 | 95; 97 | |

Where less than five times was sent, the rest found every connection's window full. Six more runs of each of the first two, on the
commits just before, gave:

- One object: goodput 94 to 99%, and the longest refusal 905 ms. Other objects' p99 was within 19 ms in five runs, and **77** in one.
- The cluster: goodput **73**, **76**, 83, 99, 102 and 106%, and longest refusals of **1.3 to 2.3 s**.

Capacity is the best 3 s in which nothing was shed, and may be too low. With admission control lifted, the cluster's first and third
machines once reached 88,100 and 66,800 writes/s; against those, their goodput is 41% and 95%.
[The journal](overload.md) says why the misses remain, and has the earlier figures.

### Overload beside `0476bc1`

These compare `0476bc1` with [waiting for admission](waiting-for-admission.md), in turns, on two virtual machines with 8 EPYC cores each. Servers and generator shared a machine, on cores of their own.
The machines were disturbed: a run marked † lost more than 10 s of processor time to other tenants. "Now" is the admission code of `92d0701`, in a build from shortly before it. The first flood is of `e235568`, which lengthened
the shortest wait from 250 to 400 ms, and its runs came after the old ones. No answer was wrong. Misses are bold.

| | `0476bc1` | Now | Target |
|---|---|---|---|
| **A region is lost, and its neighbour has 2 of the 3.1 cores that it needs**: last object back, s | **14.2, 16.7** | 9.7, 9.2, **10.1** | 10 |
| &emsp;on the other machine | **19.6†, 16.8†, 19.1†** | **12.7, 13.1†, 11.3†** | 10 |
| &emsp;other objects' p99 above the floor, s, on the first; the other | 10.1, 9.9; 10.7, 12.1, 13.8 | 10.2, 10.4, 11.0; 14.3, 12.6, 11.8 | |
| **A host with 6,700 objects freezes**: last object back, s | 3.5, 3.8, 4.0† | 2.8, 2.9, 4.4† | |
| &emsp;other objects' p99 above the floor, ms | **422, 333, 483** | **604, 416, 1,241** | 50 |
| **One object of 1 ms at five times its capacity**, for a minute: goodput, % | 94†, 95†, 93† | 98, 97†, 97† | |
| &emsp;p99 above the floor of other objects on its host, ms | **33, 30, 30** | **32, 38, 31** | 25 |
| &emsp;and on other hosts | 20, 22, 20 | 25, 22, **27** | 25 |
| &emsp;longest refusal, ms | 836, 578, 733 | 860, 848, 848 | 1,000 |
| **One plain counter** at 500,000 writes/s, for 20 s: goodput, writes/s | 65,100; 87,200 | 62,900; 63,600 | |
| &emsp;p99 above the floor of other objects on its host, ms | **832, never** | **512, 942** | 25 |
| &emsp;and on other hosts | **never, 602** | **243, 297** | 25 |
| **The cluster at five times its capacity**, for 30 s: goodput, % | **71, 66, 59** | **77, 71, 78** | 85 |
| &emsp;sent of the five times offered; attempts, times capacity | 1.7 to 1.8; 3.9 to 4.0 | 1.5 to 1.6; 1.9 to 2.0 | 5 |
| &emsp;refusals' median; longest, s | 0.6; **2.3** | 1.7 to 1.8; **5.9** | 1 |

- **The lost region** is `peak-region-loss --scale 0.12` with 20,000 objects lost, and `dev --edges 1` with each region pinned to two cores. No request failed. One further run on the first machine, at `e235568`, took **10.7 s**, with a p99 of 12.2 s for the others. The survivor used 3.1 cores during the failover when it was given four.
  It is limited by its edge's loop, which gets under half a core beside the compilers, the collectors and the store.
- **The frozen host** is `peak-host-loss --scale 0.08` with twelve processes on seven cores. The other objects include those of the same shard and edge, so this is only an upper bound for untouched shards. We did not measure those apart.
- **The object of 1 ms** had servers on six cores. Its neighbours' p99 was already 18 to 28 ms before the flood, and the rest comes mostly from the flood's first two seconds.
- **The cluster** had five cores, and its capacity is taken as 90,000 writes/s. With admission lifted it acknowledged 85,000 a second when saturated, and 101,600 in its best two seconds; against that, goodput is 63 to 69%.
  Five times were offered, but the clients' windows were full, so **five times were not really sent**.

## Many machines

All of this is `ec2bb6d`, in five regions 30 to 150 ms apart, made with [`bench/fleet`](../bench/fleet). The raw summaries are in [journal/results](results). **Each figure is one run**, since a run of this size
is dear. The machines are virtual, differ in speed by up to twofold, and pay for their network with their own cores. CPU is read from `/proc`, outside the processes. Beside all but three of the runs, a witness or two recorded
histories and checked them against the promises. Every promise held, except [in one run](#a-thousand-machines).

| | Required | Aim | Reached |
|---|---|---|---|
| 400,000 requests/s to 2 million active objects of 40 million, for five minutes | 99.99%, no failover | | 100%, no failover |
| Cores, with 300 edges | 448 | | 440 held, and 232 busy |
| &emsp;with 30 edges | | 128 | 320 held, and 148 busy. Aim missed; we tried no fewer |
| Warm write, p99 above the floor | 25 ms | 10 ms | **Missed:** 34. It is 23 at 300,000/s |
| Cold write, the same | 450 ms | one near round trip | 197. Aim missed |
| Delivery, the same | 60 ms | 20 ms | 33. Aim missed |
| A room of 50,000 beside that load, the same | 250 ms | 100 ms | 79 |
| A host with 40,000 active objects dies at peak | 10 s | 3 s | 4.4 and 5.6 s. Aim missed |
| A region is cut off at peak | 10 s | 5 s | 8.5 s. Aim missed |
| Throughput within the p99 target, at three sizes | 80% of linear | | **Missed:** 60 to 76% |
| 1,000 one-core machines carry the peak | | | None failed, but a warm write's p99 is **236 ms** |
| &emsp;and survive a host's and a region's loss | | | At half the rate, yes. **At the full rate 3% failed, and P5 broke** |

### The full peak

Each region has ten machines of four cores that are host and store, and twelve that each run five edges. The generators have fifty more. All 40 million objects were created by acknowledged writes, which took 160 s.

| ms above the floor: p50 / p99 / p99.9 | Five minutes | With the room, 45 s | 30 edges of four cores, 40 s |
|---|---|---|---|
| Requests; failed | 120 million; 0 | 18 million; 0 | 16 million; 0 |
| Warm write | 13 / **34** / 66 | 16 / **42** / 111 | 15 / **36** / 74 |
| &emsp;absolute | 53 / 271 / 291 | 55 / 278 / 300 | 54 / 271 / 293 |
| Cold write | 65 / 197 / 220 | 68 / 207 / 252 | 65 / 200 / 225 |
| Warm read, which may wait for a write | 8 / 130 / 141 | 10 / 133 / 153 | 10 / 132 / 145 |
| Delivery, 400,000 a second | 14 / 33 / 65 | 16 / 40 / 117 | 15 / 34 / 72 |
| The room's deliveries, a million a second | | 32 / 79 / 112 | |
| Cores: held; busy; busy in our processes | 440; 232; 88 | 440; 241; 95 | 320; 148; 66 |

A bare echo beside the load took 2 ms within a region, and 7 to 8 at p99; a write makes two such trips, and one between regions. [The journal](where-the-wait-goes.md) follows the rest of its wait.
The room's figure includes what its machines' clocks differed, after they had been set by one.

### Faults at that peak

One run of 140 s had all three. **No request failed.** Each victim is a host and a shard's leader at once, and falls silent without closing a connection. Every object that it had is then sent a write.

| | Active objects | Half back | Last back | The same at three tenths of the size |
|---|--:|--:|--:|--:|
| A node freezes for 20 s, and wakes | 40,330 | 4.5 s | 5.6 s | 4.5 s |
| A region is cut off for 28 s, and returns | 400,000 | 5.6 s | 8.5 s | 7.7 s |
| A node stays silent | 41,715 | 3.9 s | 4.4 s | 4.1 s |

![Goodput and wait at 400,000 requests/s, through the three faults](results/full-faults/time.svg)

The lost region's clients moved to the four others in equal shares (`kill.refuge=all`). We did not send them all to the nearest, whose edges had no room for that. The cut was healed at 88 s in the plot, and the clients
went back from 100 s; the waits of 2 s in between come as the objects go home. The floors stay those of a whole cluster, so a level stretch after a fault is the longer way to a replica.

### Three sizes

Each rate ran for 20 or 30 s, but for the five minutes above. Objects, sockets and deliveries grow with the cluster, and not with the rate. No request failed at any rate.

| Servers' cores | Edges | Warm write, p99 above the floor in ms, at so many thousand requests/s | Most within 25 ms | A core |
|--:|--:|---|--:|--:|
| 40 | 30 | 27: **31**; 36: 23; 46: **36**; 57: **58** | 36,000 | 900 |
| 140 | 100 | 60: 14; 120: 18; 160: 24; 200: **32** | 160,000 | 1,140 |
| 440 | 300 | 300: 23; 400: **34**; 500: **47** | 300,000 | 680 |

The largest has 76% of the smallest's throughput for each core, and 60% of the middle one's. The steps are coarse, and the machines noisy: the smallest missed the target at its lowest rate. But the trend has a cause.
With 300 edges and 50 hosts few calls share a packet: at about the same load for each core, the hosts and stores had 3.5 packets for a request, and 2.7 with 100 edges.

### A thousand machines

Each has one core: 300 edges, 240 hosts, 160 stores, 3 coordinators, 295 generators and 2 witnesses. The cluster was ready within a minute of its processes' start. It had 2 million active objects of **5 million**, not 40.

| | Edge | Host | Store | Coordinator |
|---|--:|--:|--:|--:|
| Idle, a minute after the start: % of a core in the process | 2.2 | 3.2 | 11 | 7 |
| &emsp;packets a second, in and out | 84 | 131 | 387 | 399 |
| &emsp;links to other nodes | 158 | 173 | 135 | 704 |
| At 400,000 requests/s: % of a core in the process | 11 | 17 | 26 | 4 |
| &emsp;in the whole machine, and stolen from it | 65, 24 | 57, 4 | 52, 1 | 7, 0 |
| &emsp;packets a second | 12,000 | 6,800 | 2,800 | 107 |
| &emsp;links | 401 | 349 | 387 | 14 |

Most of the idle links came from [a bug](a-rush.md#idle-nodes-with-150-connections), since mended; in the simulation an idle edge now has 12. [The journal](the-map.md) has 12 and 100 nodes. Under load every edge has a link to every host and store, so **links do grow with the square of the cluster**, though
packets for each request grow only until no two calls share one.

| Requests/s | Faults | Success | Warm write above the floor, p50 / p99 | A host's 8,400 objects are back | A region's 400,000 |
|--:|---|--:|---|--:|--:|
| 400,000, for 45 s | none | 100% | 48 / **236** | | |
| 400,000 | both | **97.0%** | | 6.6 s | **half after 6.8 s, 99% after 27, and 981 timed out** |
| 200,000, and 440,000 deliveries | both | 100% | 17 / about 100 before them | 4.7 s | 9.0 s |

**The edges' machines were full before anything failed.** Their network took five times the CPU of our process. So they could not take a lost region's clients as well, and **that run has no score**:

- One witness found P5 broken. P0 to P4, and the order of events, held for both.
- 36 sockets had not got their last events when the run ended. All were of one region, on rooms of the region that had been cut off, and the network said that one edge there could still not reach it.
  Such a socket [now closes](sockets-through-failover.md), so that its client can move; that has run only in the simulation.

![Goodput and wait on 1,000 machines at 200,000 requests/s](results/thousand-faults-half/time.svg)

In both runs the cut came about 5 s later than its clients had been told, so they had moved already. Waits rose to 6 s once more when they went back, and we did not find out why. For the runs before these, which failed, see [the journal](many-machines.md); likewise for [rolling restarts](leaving.md).
