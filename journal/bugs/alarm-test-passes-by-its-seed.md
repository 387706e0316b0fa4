# A test of late alarms passed by its seed

## How it showed

At 8b62b3daf, `AlarmTimersTest.ownerCrashesAmidSlowTurnsAndLostEntries…` counted 399 ticks where it demands 400. Behind that, 155 ticks were late, where it allows under 120.

## Cause

The test ran one seed, and its bounds lay within the spread of seeds. The simulated network holds one message in a hundred back for up to 200 ms, and each such hiccup makes several ticks late. One fell on the moment of the count.

| Late ticks of about 2,400, in seeds 1 to 16 | Least | Median | Most | Seeds that break the bound |
|---|--:|--:|--:|--:|
| 77ba910e9, where the test passed | 73 | 108 | 304 | 6 |
| 8b62b3daf | 65 | 128 | 339 | 9 |

Sixteen seeds cannot tell those two apart. Without hiccups, eight seeds had 46 to 137, from lost entries and slow turns.

## Fix

The product is unchanged. The test now runs eight seeds twice.

- Without hiccups, each seed has the old bounds on the number of ticks, and their mean has the old bound of 120.
- With hiccups, the means have the old bounds on the number of ticks, and a bound of 240 late ones.

No tick may be early in any run. **So the bound of 120 is no longer demanded with hiccups.** Neither commit keeps it there on average.

## What is open

We did not find why one lost entry makes several ticks late. `commitsTakeLongerThanATick…` still has that bound for one seed.
