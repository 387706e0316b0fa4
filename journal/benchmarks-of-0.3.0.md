# The benchmarks of 0.3.0

These are the figures of Tenure 0.3.0, beside `0af4bc01`. [Another page](figures-of-0.3.0.md) has the details and the commit of each.

## The machines

Unless a section says otherwise, a cluster and its load generator shared an otherwise idle virtual machine with 32 AMD EPYC cores (family 25), 128 GiB and one disk. The regions were 30, 80 and 150 ms apart, which the nodes simulate, and security was off. None of those runs had a wrong answer.
The two versions took turns under one generator. The machines differ in speed, so compare figures only within a row. A star marks a run in which other tenants took more than 0.5% of the machine's time.

```sh
git worktree add ../old 0af4bc01 && ../old/tenure build     # to measure it, add: --dev-checkout ../old
bench() { taskset -c 24-31 ./tenure bench "$@" --dev-cores 0-23; }
RTT="--rtt 30,80,150"
SHORT="--set objects.named=500000 --set objects.filled=100000 --set share.dormant=0"
```

## At peak

```sh
bench peak --set objects.named=750000 --set objects.filled=100000 --duration 40s --dev "$RTT"
```

Three nodes on 24 cores take 100,000 requests a second, to 500,000 active counters, chats and boards, and deliver 50,000 events a second. To save time, only 250,000 objects are dormant, where `peak` in full has 3.5 million.

| | `0af4bc01` | 0.3.0 | Target | |
|---|---|---|---|---|
| Success, with no failover | 100% | 100% | 99.99% | Met |
| Warm write, p50 | 45\*; 17; 14 | 15\*; 8; 19\* | | |
| &emsp;p99 | 512\*; 50; 25 | 118\*; 22; 115\* | 12 | **Missed** |
| &emsp;p99.9 | 850\*; 78; 35 | 184\*; 394; 178\* | | |
| &emsp;p99 of the worst ten seconds | 713\*; 64; 28 | 141\*; 313; 144\* | 25 | **Missed** |
| &emsp;absolute p50 / p99 / p99.9, the worst of each | 103 / 584 / 904 | 67 / 250 / 447 | | |
| Delivery, p99 | 431\*; 52; 26 | 118\*; 24; 122\* | 15 | **Missed** |
| Cold write (to a dormant object or a new name), p50 above a warm one's | 78\*; 49; 45 | 4.5\*; 1.7; 6.3\* | 5 | **Missed** in one run |
| Warm read, p99 | 487\*; 92; 86 | 113\*; 85; 116\* | 88 | **Missed** in two runs |
| CPU for a request, µs | 168\*; 182; 169 | 162\*; 161; 153\* | 0.7 of the older | **Missed** |

![Each run's waits at peak, and the time to get over a loss, beside the targets](plots/peak-0.3.0.svg)

- **The tail is mostly [a wait for cores](the-tail-at-peak.md).** The servers keep 16 of their 24 busy, and a write passes a dozen threads, so a little stolen time costs much. The generator was 5 to 45 ms late at p99, which is part of every wait.
- **The undisturbed run had a stall,** in which the generator too was 0.4 s late. That set its p99.9 and its worst ten seconds. The cause is not known.
- **The CPU is spread over many stages,** and [no change to one of them](cost-of-0.3.0.md) has saved more than a few percent.
- **A read [waits for its own socket's earlier writes](saved-reads.md),** so its p99 is about one commit from the farthest region.

### With changing traffic, and with security

```sh
bench peak-changing $SHORT --warm-up 15s --duration 40s --dev "$RTT"
bench peak $SHORT --rate 70000 --warm-up 15s --duration 20s --dev "$RTT --secure"     # and without --secure
```

| | `0af4bc01` | 0.3.0 | Target | |
|---|---|---|---|---|
| Surges, shifts and crowds at 50,000 to 100,000 requests/s: p99 of the worst ten seconds | 180\*; 29; 24 | 15; 20; 16 | 25 | Met, in runs of 40 s |
| CPU that TLS and tokens add at 70,000 requests/s, % | | 23\*; 21; 15 | 10 | **Missed** |

Security's cost is [at the edges and in the links](cpu-per-request.md#what-security-costs). The clients share one token and keep their connections, so it includes no handshakes.

## A host or a region freezes at peak

```sh
bench peak-host-loss $SHORT --duration 22s --dev "$RTT --edges 2 --hosts 5"
bench peak-region-loss $SHORT --duration 30s --dev "$RTT --edges 4"
```

The victims get SIGSTOP at 100,000 requests a second, and each of their active objects is then sent a write. No request to 0.3.0 failed. `0af4bc01` failed 19% in its first run for a host.

| | `0af4bc01` | 0.3.0 | Target | |
|---|---|---|---|---|
| A host with 33,000 to 36,000 objects: until the last is back, s | 11.2\*; 8.5; 6.2 | 7.3\*; 4.7; 5.3\* | 4 | **Missed** |
| &emsp;the other objects' p99, s | 14.8\*; 5.6; 3.0 | 3.7\*; 1.5; 2.1\* | 0.25 | **Missed** |
| A region with 167,000 objects: until the last is back, s | 14.9\*; 12.5; 12.2 | 15.7\*; 13.2; 12.5\* | 8 | **Missed** |
| &emsp;the other objects' p99, s | 15.0\*; 6.0; 4.4 | 6.8\*; 3.4; 1.6\* | 1 | **Missed** |

A region's objects come back slightly later than with the older release, and later than the ten seconds that [the promises](../docs/guarantees.md) give for survivors that have room.
These have none: with the roles in separate processes, the servers use 20 of their 24 cores, and [the backlog's calls](whose-time.md) must fit into the rest. [Sizing](../docs/sizing.md) says how much to leave.

## Counters, a flood and a cold host

```sh
bench counters --warm-up 30s --duration 20s --dev "$RTT"
bench counters --rate 3000 --set objects.named=20000 --set objects.active=20000 --warm-up 8s --duration 15s --dev "$RTT"
bench hot-counter --rate 100000 --warm-up 4s --duration 6s --set timeout=4s --dev "$RTT"
bench counter-memory --dev "--hosts 1"
bench hot-flood --set capacity=1000 --set duration=25s --set aftermath=8s --dev "$RTT"
node checks/defects/busy-object-goes-to-a-cold-host.js
```

The first three ran in that order against one cluster on 16 cores, so its JVMs were warm for the short ones. To do the same, start `./tenure dev --data DIR` and give `--cluster DIR` in place of `--dev`. The flood's servers had six cores.

| | `0af4bc01` | 0.3.0 | Target | |
|---|---|---|---|---|
| CPU for a write at 20,000/s, µs | 136\*; 123; 124 | 128; 114; 115 | 0.65 of the older | **Missed** |
| At 3,000 writes/s: p99 | 8.5\*; 8.6; 8.5 | 3.8; 3.2; 3.9 | 5 | Met |
| &emsp;CPU for a write, µs | 506\*; 514; 500 | 786; 763; 800 | | |
| One counter at 100,000 writes/s: success, % | 94\*; 97; 100 | 100; 100; 100 | No worse | Met |
| &emsp;p99 | failed\*; failed; 358 | 33; 54; 86 | | |
| A host's heap for an active counter, bytes | 725; 729; 727 | 691; 680; 681 | No worse | Met |
| One object whose calls take 1 ms is offered 5,000 a second: writes/s | 895\*; 912; 910 | 916; 932; 936 | No worse | Met |
| &emsp;p99 of its host's other objects | 201\*; 59; 134 | 26; 22; 32 | | |
| The longest wait when busy objects go to a starved host that has just started, s | 17.5\*; 13.3; 17.6 | 3.2; 3.3; 1.9 | 6 | Met |

A light load's writes wait for no batch, which is why they are quicker and [take more CPU](light-loads.md). With another cluster busy on the same machine and disk, their p99 was 6 ms in two runs and 50 in a third.

## Growing and shrinking

```sh
taskset -c 28-31 ./tenure bench growth --dev "$RTT" --dev-cores 0-27
```

Three nodes hold 4 million counters and take 5,000 calls a second. Nine more join, and later all nine are drained at once. There were only two runs.

| | 0.3.0 | Target | |
|---|---|---|---|
| Until every store is within a quarter of the mean, in bytes and in calls, s | 64; 62 | 600 | Met |
| The longest wait meanwhile, ms | 473; 741 | 2,000 | Met |
| Active objects' p99 meanwhile, ms | 70; 75 | 50 | **Missed** |
| Shards left, 110 s after the drains | 3; 3 | 3 | Met |
| Active objects' p99 while it shrinks, ms | 1,139; 1,196 | | |
| The longest wait while it shrinks, ms | 3,457; 2,753 | | |
| Until a busy object lives in the region that calls it, s | 15; 15 | 60 | Met |
| CPU that `peak` takes more when nothing needs to move, [beside a build that cannot move anything](figures-of-0.3.0.md#what-moving-costs-when-nothing-moves) | -0.3%\*; 0.5%\*; -3.7% | 2% | Met, within a noise of 5% |

A call that meets a moving share [waits for five commits](waits-while-growing.md). The much longer waits while the cluster shrinks have not been traced.

## Other figures

These come from smaller or busier machines, or from earlier commits.

| | Measured | How |
|---|---|---|
| Moving an object of 4 GB over 80 ms while it takes writes, in rows of 2,000 bytes | 61 to 65 MiB/s, and no write waited over 0.9 s | [Single runs on four or five busy cores](pipelined-transfer.md#what-limits-the-rate) |
| A backup of it over 80 ms | 89 MiB/s | The same |
| A move and a backup in rows of 100 bytes, over 30 ms | 23 and 16 MiB/s, which **miss** their targets | The same |
| A restore of 1 GB | 31 MiB/s, which **misses** 50 | The same |
| A soak of 30 minutes | Memory and disk stayed level, with no election. The writes' p99 was 185 to 348 ms from the eighth minute on, but **up to 44 s** before, probably because the disk was shared | [One run on five cores](resident-memory.md#the-full-soak) |
| A flood of the whole cluster | 71 to 78% of its capacity is served, and a refusal can take 5.9 s | [Three runs near `92d0701`](benchmarks-until-0.2.0.md#overload-beside-0476bc1) |
| A node on one core is ready after a crash | In 7 to 8 s with a short log. With 450,000 writes in it and under load, 15 s, which **misses** 10 | [Single runs on a busy machine](warming-up.md#bounding-the-replay) |
| `peak` with more state than memory holds: warm write, p99 | 253 ms, limited by the cores | [One run of `f6d5168`](benchmarks-until-0.2.0.md#more-state-than-memory-a-slow-disk-and-a-flat-tail) |
| Turns a second that all call one object, whose commits take 30 ms | 9 to 10, since each holds its lock. With `independently()`, at least 2,100 | [Three runs, recorded in `deb0cda0`](benchmarks-until-0.2.0.md#calls-between-objects) |
