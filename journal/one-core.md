# A node on one core

[`bench/one-core`](../bench/one-core) pins each node to a core of its own, with the heap that a 4 GiB machine gives it (1 GiB). It starts them, sends
keyed counter writes for a minute with no warm-up, and then lets them idle. All regions are 30 ms apart. These are single runs, on a
machine whose other cores and disk were busy.

## Where it stands

A new cluster is ready after 5.1 to 5.4 s.

| Node | CPU to start, s | Idle, % of the core | Resident after the load, MiB |
|---|---|---|---|
| every role | 3.6 to 3.9 | 5.0 to 5.7 | 450 to 780 |
| store and coordinator | 3.2 to 3.6 | 2.8 to 3.4 | 430 to 570 |
| host | 2.7 | 1.1 | 365 |
| edge | 2.1 | 0.8 | 434 |

An idle node mostly serves Raft's heartbeats and the renewals of tenancies. It still holds its objects then.

The first minute, as the worst second's p99 in each 5 s, in ms above the floor:

| Writes/s | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | p99 of all |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2,000, three nodes with every role | 41 | 22 | 13 | 26 | 11 | 9 | 16 | 11 | 9 | 12 | 43 | 31 | 18 |
| 6,000, the same | 187 | 42 | 25 | 21 | 16 | 13 | 11 | 12 | 10 | 10 | 14 | 11 | 50 |
| 20,000, the same, for 40 s | 8,948 | 8,555 | 4,082 | 271 | 70 | 156 | 44 | 25 | | | | | 4,710 |
| 4,000, one edge, one host, three stores | 58 | 15 | 14 | 29 | 19 | 11 | 12 | 33 | 9 | 12 | 10 | 9 | 19 |

No write failed. Three cores can carry 20,000 writes/s, but not in their first 15 s.

## The first minute belongs to the compiler

In its first minute a node spent 15 s of its one core on compiling, and 20 s under the mixed workload. Until then its code is slow too.
With an earlier version, at 2,000 writes/s, two clusters at a time:

| | Compiling, s | CPU to start, s | Worst p99 above the floor, each 5 s |
|---|---|---|---|
| As it was | 16 | 4.6 | 87, 63, 25, 18, 29, 14 |
| Compiler threads at `nice` 10 | 9, and not done | 4.1 | 3,411, 213, 89, 140, 131, 178 |
| The quick compiler alone | 2 | 3.4 | 22, 31, 16, 19, 78, 584 |
| As it was, a later version | 14 | 4.0 | 48, 17, 16, 11, 16, 12 |
| An AOT cache with method profiles | 15 | 3.1 | 117, 97, 17, 15, 17, 18 |
| **Less inlining** | 8 | 3.5 | 76, 40, 10, 11, 17, 12 |

- **A wrong guess: the compiler should give way to requests.** Slow code fills the core, the compiler then never runs, and the code stays slow.
- The quick compiler alone starts best, and then takes 84% of the core for good, where the others took 62%.
- **The AOT cache disappointed.** It takes a quarter off the CPU of a start, but in JDK 25 it holds profiles and no code, so the compiler has as much to do. It
  needs a cluster under load at every build, for 51 MB that fit only those jars. We left it out. To try it: run a node with `-XX:AOTMode=record`,
  stop it, and use `-XX:AOTMode=create` and then `-XX:AOTCache`.
- **Less inlining halves the compiling**, and is on. At this light load the waits do not show it, but a full machine does. Writes/s of a new
  cluster on three cores, with 512 clients in a closed loop, the two side by side:

| About this many seconds in | 5 | 15 | 20 | 30 | 35 | 45 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| As it was | 10,318 | 16,874 | 12,006 | 25,323 | 32,439 | 32,007 | 39,566 | 39,947 |
| Less inlining | 12,769 | 20,364 | 29,476 | 30,080 | 29,980 | 34,954 | 40,760 | 36,106 |

The price: warm code took 2.5% more CPU under `peak`, in both of two runs. Compiling took 11 to 13 s there, against 20 to 22, so it is on for many cores too.

[The collector](collector.md#on-one-core) has a file of its own. We later found that the longest of these waits [came from untouched memory](cold-jvms.md).

## What is left

- A start has no large item: compiling 1.3 s, loading classes 0.75 s, and then Jackson, picocli and RocksDB. Nine nodes that share two
  cores need 15 to 19 s, and three need 7 s.
- A node says that it is ready while its code is still cold. One that joins a loaded cluster is slow for its first seconds.
