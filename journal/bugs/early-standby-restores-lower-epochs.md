# A standby that was founded early restored with lower epochs than the lost cluster's

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. A standby waits with `--await-restore`. Another cluster is founded later, restored from a backup, and lost. If the standby then takes that same backup, its epochs are below those that the lost cluster granted, though they are promised to be higher. It also refused any backup of the lost cluster.

## Cause

A cluster's generation, from which its epochs start, was the second in which it was founded.

## Fix

Each step of a restore raises the generation to the present second, by the command's clock. No epoch is granted before the last step. So the epochs are above those of every cluster that was restored earlier.

## Cost

`Restore` has a new field. Coordinators of the earlier version ignore it and keep their generation, and the command still refuses one that is not later than the backup's.

## Tests

The second case of `OverlapTest`, which fails without the fix.
An independent review looked for a tenancy that opens under the earlier generation, and found none, since shards get hosts only after the last step.
