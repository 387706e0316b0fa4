# A test of late alarms passed by its seed

## How it showed

At 8b62b3daf, `AlarmTimersTest.ownerCrashesAmidSlowTurnsAndLostEntries…` counted 399 ticks where it demands 400. Behind that, 155 ticks were late, where it allows under 120.

## Cause

The test ran one seed, and its bounds lay within the spread of seeds. The simulated network holds one message in a hundred back for up to 200 ms, and each such hiccup makes several ticks late. One fell on the moment of the count.

| Late ticks of about 2,400, in seeds 1 to 300 | Quartiles | Mean | Seeds that break that bound | Seeds that count under 400 |
|---|---|--:|--:|--:|
| 77ba910e9, where the test passed | 78; 98; 212 | 144 | 105 | 12 |
| 7ba38a67f | 78; 97; 214 | 139 | 106 | 19 |

So the product has not become later. The first sixteen seeds had suggested that it had, with medians of 108 and 128.

## Fix

The product is unchanged. The old workload now runs 101 seeds, and their medians have the old bounds. Eight more runs have no hiccups of messages or reads. Each of those has the old bounds on the number of ticks, and their mean has the bound of 120. No tick may be early in any run.

A first replacement allowed a mean of 240 with hiccups. Its second reader refused that, and proposed the median. One very bad seed would still go unnoticed.

## Why a third of the seeds were late

Each seed draws its hosts' idle time from 100 ms, a second and a minute. In the third that draw 100 ms, a hiccup that holds up the leader's reading leaves the object idle for that long, so its host releases it. The next tick then needs a wake-up, a claim and a read, and ten ticks are late in place of two. A trace of seed 12 shows the release. The default is a minute or more, so this is no bug of the product.

| Late ticks, in seeds 1 to 101, with hiccups and an idle time of a minute | Median | Most | Seeds with 120 or more |
|---|--:|--:|--:|
| Quick turns, no lost entries | 25 | 46 | 0 |
| One turn in fifty takes up to 300 ms, and entries are lost | 88 | 176 | 7 |

So `…everySeedMakesUpItsTicks_andFewAreLate` holds each seed of the first row to the old bound. With the drawn idle times, seeds 5 and 12 break it, with 193 and 281. In the second row the slow turns alone come near the bound, so those runs are still judged by their median.

## What is open

We did not find why one lost entry makes several ticks late. `commitsTakeLongerThanATick…` still has that bound for one seed.
