# The runs behind the figures of 0.3.0

[BENCHMARKS.md](../BENCHMARKS.md) has the commands and the verdicts. This file has every run that was made for it, including those that went wrong.
Each of the four sets had a new virtual machine with 32 AMD EPYC cores and 128 GiB. Within a set the versions took turns, under the newer one's generator.
Cells list the runs in order. *Stolen* is the core-seconds for which the machine waited for its host during a whole run. Waits are in ms above the floor unless a row says otherwise.

## First set: etcd, and an unfair comparison

This set measured 6775bf8a. The plan was to run `bench/peers` on cores 0 to 11 and `counters` on the rest, at once, for both versions.
But we passed `--jobs`, which 0af4bc01's script does not know. So 0af4bc01 has no figures beside etcd, and its `counters` had the disk and the caches to itself, while the new version's did not.

| Writes/s | Tenure | etcd over gRPC |
|---|---|---|
| 1,024 clients | 40,099; 44,242; 35,721 | 36,620; 31,933; 31,608 |
| &emsp;CPU for a write, µs | 89; 82; 94 | 99; 116; 113 |
| &emsp;absolute p99, ms | 78; 74; 84 | 52; 55; 57 |
| 16 clients | 4,805; 4,671; 2,520 | 6,899; 6,400; 6,179 |
| &emsp;CPU for a write, µs | 548; 580; 1,009 | 449; 482; 502 |
| One client | 784; 699; 654 | 1,099; 961; 1,015 |
| &emsp;CPU for a write, µs | 1,487; 1,711; 1,790 | 1,968; 2,253; 2,146 |

`counters --rates 20000,20000,3000 --warm-up 10s --duration 20s` had its servers on 16 cores. The fourth set repeats it fairly. No write failed.

| | 0af4bc01, alone | 6775bf8a, beside the peers |
|---|---|---|
| First step at 20,000/s: CPU for a write, µs | 166; 157; 139 | 152; 127; 140 |
| &emsp;p99 | 19.9; 14.8; 13.5 | 74.7; 13.1; 14.4 |
| Second step: CPU for a write, µs | 157; 127; 128 | 136; 131; 130 |
| &emsp;p99 | 15.1; 13.4; 13.2 | 13.9; 13.3; 85.4 |
| 3,000/s: CPU for a write, µs | 560; 498; 554 | 830; 875; 877 |
| &emsp;p50 | 5.0; 4.8; 5.0 | 1.9; 2.1; 2.1 |
| &emsp;p99 | 8.8; 8.5; 8.9 | 50.1; 6.5; 6.4 |
| Stolen | 2; 0; 1 | 12; 1; 142 |

## Second set: growing, SQL and memory

This set measured b5a704d4. It was the first time that `growth` ran at its full size. A run takes ten minutes, so our own time limit ended the third while it was still creating its objects.

| `growth`: p50 / p99 / p99.9 / longest | First run | Second run |
|---|---|---|
| Creating 4 million objects, 3,000 at a time, s | 280 | 297 |
| Three nodes | 3.3 / 8.4 / 12 / 88 | 3.4 / 8.5 / 12 / 89 |
| Growing | 7.6 / 70 / 192 / 473 | 7.6 / 75 / 204 / 492 |
| &emsp;dormant objects | 28 / 143 / 248 / 377 | 27 / 180 / 274 / 741 |
| Twelve nodes | 2.7 / 16 / 46 / 129 | 2.9 / 16 / 52 / 124 |
| Shrinking | 3.2 / 1,139 / 1,876 / 2,638 | 3.9 / 1,196 / 2,023 / 2,753 |
| &emsp;dormant objects | 38 / 1,589 / 2,589 / 3,457 | 43 / 1,655 / 2,490 / 2,654 |
| Level after; three shards left after, s | 64; 109 | 62; 110 |
| The farthest store from the mean: in bytes, in calls, in a sample, % | 3, 5, 9 | 3, 7, 5 |
| Raft terms begun; tenancies lost | 33; 0 | 27; 0 |
| Stolen | 9 | 21 |

The simulation [had given a p99 of 34 ms](waits-while-growing.md) for growing. We had not expected shrinking to be fifteen times worse than growing, and have not traced it.

Between those runs, the SQL inserts, the point queries and `counter-memory` of both versions ran at once, on separate cores and one disk.

| | First run | Second | Third |
|---|---|---|---|
| Tenure's inserts a second; µs each | 9,139; 402 | 14,466; 267 | 12,266; 318 |
| &emsp;failed attempts, with the 40 s of warming up | 14,450 | 3,965 | 10,599 |
| workerd's inserts a second; µs each | 3,726; 523 | 4,203; 453 | 4,009; 482 |
| A `SELECT`'s CPU in three rounds, µs | 82.0, 68.4, 76.5 | 57.6, 52.1, 54.6 | 54.1, 54.9, 58.1 |
| A `get`'s | 73.3, 69.4, 54.0 | 45.9, 47.5, 45.5 | 47.4, 48.9, 44.9 |
| Heap for an active counter, bytes: 0af4bc01; b5a704d4 | 725; 691 | 729; 680 | 727; 681 |
| Stolen | 103 | 1 | 2 |

## Third set: `peak`, and its failovers

This set measured 53356757. Each run went through `peak`, a host's loss and a region's, on a new cluster each time, and took about 390 s. The stolen time is known only for all three together.
`peak` had 750,000 names and lasted 40 s. Its cold writes are four fifths to dormant objects and one fifth to new names of the client's choosing. The generator does not use generated names.

| `peak` | 0af4bc01 | 53356757 |
|---|---|---|
| Warm write, p50 | 44.8; 17.4; 13.6 | 15.2; 8.2; 19.3 |
| &emsp;p99 | 512.0; 49.8; 25.4 | 117.7; 21.7; 114.5 |
| &emsp;p99.9 | 850; 78; 35 | 184; 394; 178 |
| &emsp;p99 of the worst ten seconds | 713; 64; 28 | 141; 313; 144 |
| &emsp;absolute p50 / p99 / p99.9 | 103 / 584 / 904; 54 / 246 / 263; 47 / 243 / 252 | 60 / 246 / 292; 41 / 240 / 447; 67 / 250 / 300 |
| Cold write, p50 | 122.4; 66.6; 58.9 | 19.7; 9.9; 25.6 |
| &emsp;p99 | 927; 151; 137 | 172; 132; 184 |
| Warm read, p50 | 30.7; 4.5; 2.5 | 6.2; 2.6; 8.3 |
| &emsp;p99 | 487; 92; 86 | 113; 85; 116 |
| Cold read, p50 | 102; 53; 47 | 58; 41; 65 |
| Delivery, p99 | 431; 52; 26 | 118; 24; 122 |
| CPU for a request, µs | 168.3; 181.6; 168.8 | 161.6; 160.8; 153.4 |
| The generator's lateness, p99 | 16.6; 11.3; 3.2 | 45.2; 5.3; 18.4 |
| &emsp;longest | 96; 55; 16 | 150; 418; 75 |
| Stolen | 303; 15; 10 | 104; 13; 257 |

No request of `peak` failed, no term began and no tenancy was lost. Two of the newer version's three runs were disturbed, and only one of the older's, so the p99s say little about which is better.
[An earlier comparison](cost-of-0.3.0.md#after-the-shorter-paths), of `peak` in full, had 19 to 35 ms against 50 to 283.

| Failovers | 0af4bc01 | 53356757 |
|---|---|---|
| A host: its active objects | 33,085; 33,358; 33,652 | 35,593; 35,480; 35,630 |
| &emsp;half back, s | 5.1; 3.9; 4.1 | 4.2; 3.3; 4.1 |
| &emsp;the last back, s | 11.2; 8.5; 6.2 | 7.3; 4.7; 5.3 |
| &emsp;the others' p50 | 5,452; 718; 248 | 213; 108; 93 |
| &emsp;their p99 | 14,795; 5,575; 3,027 | 3,676; 1,496; 2,088 |
| &emsp;success, % | 80.7; 100; 100 | 100; 100; 100 |
| &emsp;the servers' cores | 20.8; 22.0; 21.4 | 20.6; 20.6; 20.1 |
| &emsp;the generator's lateness, p99 | 544; 49; 19 | 95; 25; 73 |
| A region: half back, s | 8.8; 7.5; 8.0 | 10.4; 7.7; 7.9 |
| &emsp;the last back, s | 14.9; 12.5; 12.2 | 15.7; 13.2; 12.5 |
| &emsp;the others' p50 | 3,031; 511; 330 | 360; 157; 182 |
| &emsp;their p99 | 15,016; 6,042; 4,387 | 6,804; 3,369; 1,582 |
| &emsp;success, % | 100; 100; 100 | 100; 100; 100 |
| &emsp;the servers' cores | 21.0; 21.2; 21.0 | 20.2; 19.8; 19.8 |
| &emsp;the generator's lateness, p99 | 306; 476; 307 | 372; 292; 276 |

## Fourth set: counters, a flood, changing traffic and security

This set measured 08326aa5. `counters` at 20,000/s ran beside the flood and the cold host's script, on separate cores. Everything else had the machine to itself.

| | 0af4bc01 | 08326aa5 |
|---|---|---|
| `counters` at 20,000/s: µs a write | 135.6; 122.5; 123.6 | 128.0; 114.0; 115.2 |
| &emsp;p50 / p99 | 7.3 / 14.1; 7.2 / 13.2; 7.1 / 13.3 | 7.4 / 13.2; 7.1 / 12.7; 7.1 / 12.8 |
| At 3,000/s: µs a write | 506; 514; 500 | 786; 763; 800 |
| &emsp;p50 / p99 / p99.9 | 4.7 / 8.5 / 10; 4.8 / 8.6 / 10; 4.8 / 8.5 / 10 | 1.7 / 3.8 / 37; 1.6 / 3.2 / 5.3; 1.7 / 3.9 / 6.2 |
| `hot-counter`: success within 4 s, % | 94.1; 97.4; 100 | 100; 100; 100 |
| &emsp;p50 / p99 | 845 / failed; 673 / failed; 128 / 358 | 15 / 33; 14 / 54; 20 / 86 |
| &emsp;µs a write | 70; 66; 56 | 46; 46; 52 |
| `hot-flood`: goodput, % of 1,000/s | 89.5; 91.2; 91.0 | 91.6; 93.2; 93.6 |
| &emsp;in the worst second | 74; 77; 68 | 84; 90; 89 |
| &emsp;p99 of the host's other objects | 201; 59; 134 | 26; 22; 32 |
| A cold host: the busy object's longest wait, s | 0.6; 13.3; 0.5 | 2.6; 2.9; 0.8 |
| &emsp;the others' | 17.5; 7.4; 17.6 | 3.2; 3.3; 1.9 |
| `peak-changing`: warm write, p50 / p99 / p99.9 | 9.0 / 96 / 239; 8.2 / 24 / 36; 8.0 / 20 / 41 | 7.2 / 14 / 32; 7.5 / 17 / 33; 7.1 / 14 / 27 |
| &emsp;p99 of the worst ten seconds | 180.2; 28.7; 24.4 | 15.2; 20.4; 15.9 |
| &emsp;µs a request | 211; 205; 199 | 168; 173; 163 |
| Stolen | 212; 35; 21 | 10; 4; 7 |

Security was measured on 08326aa5 alone, straight after each of the older version's runs. So the older version's stolen time above includes these runs.

| `peak` at 70,000/s | Plain | `--secure` |
|---|---|---|
| µs a request | 175.2; 157.4; 169.1 | 216.1; 189.8; 193.9 |
| Warm write, p50 / p99 | 9.4 / 22; 7.8 / 14; 7.5 / 14 | 14.7 / 42; 8.8 / 18; 7.8 / 18 |

Only the older version's hot counter had failures.

## What was not measured

We did not run `peak` in full or for ten minutes, `peak-changing` for its three minutes, opaque keys, generated names, a flood of the whole cluster, a restart on one core, or the baseline 817b123.
Nor did we measure by itself what the planner costs `peak` when nothing needs to move.

## What moving costs when nothing moves

`51618d49` took turns with a build that lacked three of its lines: `shares.plan` in `Planner`, and `invitations.count` and `invitations.tick` in `Host`. So that build neither surveys shards nor counts callers by region. Both check each call's share.
The command was `bench peak $SHORT --warm-up 20s --duration 30s --dev "$RTT"`. Every request succeeded, and no tenancy was lost.

| | Without them | With them |
|---|---|---|
| CPU for a request, µs | 155.6; 149.1; 157.2 | 155.1; 149.9; 151.4 |
| Warm write above the floor, p50 in ms | 17.4; 7.1; 7.7 | 11.5; 7.4; 7.0 |
| The same, p99 | 153; 18; 28 | 42; 22; 17 |
| Delivery, p99 | 160; 19; 28 | 43; 25; 17 |
| Warm read, p99 | 153; 80; 82 | 86; 81; 80 |
| Core-seconds that other tenants took | 287; 42; 4 | 141; 47; 1 |

No cost shows. One build's runs differ by 5%, so a cost of 2% could hide in them.
