# After a power loss, a shard serves as soon as any replica has applied its log

The check from outside saw such a wait, and the review of d105f5d5 that made the list of known bugs found this cause.

## How it showed

All three nodes restarted with a long log, and home had half a core. Writes failed for 14 to 18 s after the other two were ready (`checks/defects/slowest-replica-is-elected-after-a-power-loss.js`).

## Cause

Home stands first, and kept the lead while it applied its log, however slow it was.

## Fix

The leader [hands over to the first replica that has finished](replaying-replica-is-elected.md).

## Cost

One more election, and another when home has caught up.

## Tests

`ReplayingLeaderTest.allRestartAndHomeIsSlowestToApply_anotherServes_andHandsBackWhenHomeIsDone` fails without the fix. The script passes: a write took 0.8 s.
