# A schedule replays on any number of processors, but not every time

The authors had [seen one seed diverge](../schedules.md), and the review of d105f5d5 that made the list of known bugs found another.

## How it showed

Two runs of seed 76 at d105f5d5, on four and on eight processors, were reported to differ from 0.55 s on.

## Cause

The number of processors is not the cause. Each schedule's JVM is told that it has two. These traces of one `crowded` round were compared byte for byte:

| Build | Seed | Processors | Traces |
|---|--:|---|---|
| d105f5d5 | 76 | 4 and 8 | the same |
| 3e49c6eb | 1 | 2, 4 and 8 | the same |
| 3e49c6eb | 76 | 1, 2 and 4, and ten with the JVM told that it has 8 | the same |
| 3e49c6eb | 76 | 8 | the same for 126 s, and then different |

The one that differed did so as seven nodes started in the same instant. That fits the [earlier finding](../schedules.md) that one run in eight diverges late. Its cause has not been found. RocksDB's real threads and the garbage collector are the suspects.

## Fix

None. A divergence gives another valid schedule, so it cannot fail a sound build. It can make a failure hard to see again, so keep the trace, and replay a seed more than once.

## Cost

None.

## Tests

None. A test that compares two traces would itself fail now and then.
