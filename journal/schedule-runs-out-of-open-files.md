# A schedule ran out of open files

It was found by the schedules, in seed 3600 at 5053877c.

## How it showed

The check reported `no-progress` and `no-convergence`. One replica could not open its log, with "Too many open files". Its two peers then restarted, and rightly waited for it.

## Cause

A log keeps two descriptors for each of its files. A schedule has files of a few entries each, and runs all its nodes in one process, whose limit was 20,000.
This is from reading the trace. The seed was not replayed, and we have not ruled out that descriptors of crashed nodes leak.

## What is open

Nothing was changed. No test shows it, since the seed takes two minutes and shifts with any change of timing.
