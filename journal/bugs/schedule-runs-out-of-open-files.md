# A schedule ran out of open files

It was found by the schedules, in seed 3600 at 5053877c.

## How it showed

The check reported `no-progress` and `no-convergence`. One replica could not open its log, with "Too many open files". Its two peers then restarted, and rightly waited for it.

## Cause

That seed [does not replay exactly](schedule-does-not-always-replay.md), and no replay reached the limit of 20,000. But counting the descriptors during replays showed two causes.

- **The log.** Its files hold a quarter of `--checkpoint-bytes`, and each keeps two descriptors. A leader keeps up to 64 MiB of log for a follower that is catching up, however small that flag is.
  With the seed's 16 KiB, that is up to 16,384 files. In one replay a single log held 8,818 descriptors. A real node with so small a flag would have done the same. By default a file holds 16 MiB.
- **The schedules.** At a crash they closed a node's channels and tables, but not the second descriptor of each log file. One replay had 1,229 of those. A real crash closes them.

The server leaks none: once the schedules closed theirs, no deleted file was open at the end of any of 50 schedules.

## Fix

A log's files double in size with every 64 that it has, up to 1 MiB. So those 64 MiB take under 600 files. Nothing changes if `--checkpoint-bytes` is 4 MiB or more, and the format is the same.

The schedules close every file of a crashed node. Each schedule now ends by counting the deleted files that are open, and reports `leaked-files` if there are over 50.

## Cost

With a small flag, up to 1 MiB more of a long log stays on disk until its file can be deleted.

## Tests

`RaftLogTest.logOfSmallFilesGrowsLong_itHasFewFiles` fails without the first fix. Without the second, seeds 1 and 2 of `SchedulesTest` report `leaked-files`.
With both, two replays of seed 3600 had at most 1,001 descriptors open.
