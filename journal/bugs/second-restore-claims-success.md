# A second restore did nothing, and said "Restored"

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. Run on a cluster that had long been filled from the same backup, `restore` changed nothing and printed "Restored. The cluster serves". An operator could take that for a return to the backup's state.

## Cause

Every step of a restore is skipped if it is done already, and the last message did not depend on whether any was left.

## Fix

If the restore is complete when the command starts, it says that nothing was changed, and how to go back to the backup. It still exits with 0, so that a command that was cut short at its very end can be run again.

## Cost

None.

## Tests

The third case of `OverlapTest`, which fails without the fix.
