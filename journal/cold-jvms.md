# A cold JVM under a sudden load

## The problem

A new node that got a high rate at once kept clients waiting for seconds. We had [blamed the compiler](one-core.md#the-first-minute-belongs-to-the-compiler), and set out to try every way of helping it.

Three nodes with every role had a core and a 1 GiB heap each, 30 ms apart. Once they were ready, 1,000 counters were made and read, and then came 20 s of writes at a rate that
fills about 60% of a core when warm. Two clusters ran side by side on a virtual machine with eight cores. Figures are the p99 above the floor over those 20 s, one for each run.

## It was mostly memory

| 7,000 writes/s | p99, ms |
|---|---|
| As it was | 313, 573, 682 |
| The quick compiler in the foreground | 540 |
| Compiler threads at a higher priority | 1,213 |
| Less profiling while the optimiser is behind (`Tier3DelayOn=1`) | 410 |
| No profiles of branches and casts | 472 |
| Optimising five times sooner | 685 |
| Still less inlining, and no loop optimisations | 411 |
| The quick compiler alone | 172 |
| An AOT cache with method profiles | 257 |
| The Serial collector, 32 MiB young | **75** |
| ZGC, 512 MiB touched in advance | **117** |
| That, and the AOT cache | 59 |

The clue was that the quick compiler alone, which is done in two seconds, still had its worst waits in the eighth. Serial uses the same 32 MiB again and again. ZGC walks
through half a GiB that nobody has touched, at about 2 s of CPU for a GiB, on a core that slow code and the compiler have filled already.

On a slower machine, where ZGC gave 849, G1 gave 215 and Serial 164; Shenandoah failed requests. We keep ZGC for [the same reason as before](collector.md#on-one-core). Holding it to 128 MiB instead gave 2,239: it then collects all the time.

## What we built

`HeapReserve` touches 512 MiB in the background as a node starts.

| 6,000 writes/s, the slower machine | p99, ms |
|---|---|
| Nothing touched | 780, 927, 955, 1,285, 2,045 |
| **The reserve** | 82, 152, 175, 187, 281, 284, 293, 357, 358, 448 |
| The reserve, after 400 s of idling | 84 |
| A reserve of 256 MiB | 312 |
| The reserve, with the first collection begun a third earlier | 215, 227, 306 |
| `-Xms512m -XX:+AlwaysPreTouch` instead (runs of 14 to 30 s) | 90, 109, 114, 120, 122 |
| The reserve and the AOT cache | 131, 176 |
| The reserve, after a rehearsal of 15,000 writes | 41, 52 |

It costs an idle node 500 MiB, and a start on one core 0.4 to 0.9 s of about 7. `dev` on six cores started in 5.6 and 6.2 s with it, and 5.9 and 6.0 without; with fewer than two cores a node it leaves it out.

**The JVM's own flags do better.** With the reserve, the first collection comes only when all of it is used, and one second has waits of 400 to 700 ms. Beginning earlier only moved that second to when the heap
next grew, and further collections at the start changed nothing. But a JVM refuses an `-Xms` above its `-Xmx`, so no one figure suits every machine. The reserve is the default, and [the flags](../docs/tuning.md#memory) are for whoever knows the machine.

## What we left out

Both were [built later](warming-up.md).

- **The AOT cache** works with ZGC, and takes about a second off a start. But it takes only a tenth off the compiling, is 51 MB, and needs a cluster under load at every build.
- **A rehearsal.** Its row above was played from outside, to see what one could gain. It takes five seconds of a full core, at every start. A short one has little to gain: the very first write took only
  0.1 to 0.3 s longer than the second, and every run above had had 2,000 calls already.

## The compiler in a failover

A survivor's code is warm, but was compiled on the bet that nothing fails. We froze a region under 4,500 writes/s, on one core a node. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` forbids such bets.

| Two runs each | As it is | No bets |
|---|---|---|
| Compiling in the next 14 s, both survivors, s | 4.7, 4.6 | 3.2, 2.5 |
| Until the last of 5,000 objects was back, s | 5.2, 5.2 | 5.9, 5.1 |
| The others' p99 above the floor, ms | 151, 148 | 543, 116 |

The compiling is real, but nobody waited less without it, there or on six cores. So the flags are not set.
