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

## What is open

We did not find why one lost entry makes several ticks late. `commitsTakeLongerThanATick…` still has that bound for one seed.
