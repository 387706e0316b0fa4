# The schedules had short logs, and no operator who vouches for a restart

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Thousands of schedules passed while [a restarted leader with a long log never committed](restarted-leader-never-commits.md). And no schedule restarted a survivor and then vouched for it, although the runbook tells operators to.

## Cause

A schedule writes a few megabytes. Its operator vouched only for emptied disks.

## Fix

There are two more kinds of round. They are played on request, so every seed keeps its usual run.

- `long-log` uses the server's default flags. It waits for a checkpoint, has one voter miss 110 MiB, and then restarts all three, one with an empty disk.
- `vouching` kills a region, restarts some survivors within 5 s, and vouches for those that ask for it. Every group must then take a write within 10 s, and the usual checks of safety go on when the region returns.

A false word is left to torture's `false-vouch`.

## Cost

`SchedulesTest` plays one round of each, which takes about a minute more.

## Tests

With the fix in `EntriesInMemory` turned off, `long-log` failed with `no-progress` on both seeds that were tried, 101 and 103. With the fix both pass. A first draft did not wait for a checkpoint, and missed the bug: a replica's first checkpoint comes early, and cut the log short.
`vouching` passed on seeds 102 and 105 to 109.

## An independent review

The older rounds draw the same numbers and get the same flags as before. The two new tests demand a rare path on one seed each, and any change to the server's timing gives a seed another run, so the paths must not depend on luck. At 3d852a50, `long-log` passed and took its path on all eight seeds from 101 to 108, and `vouching` on all ten from 101 to 110.
