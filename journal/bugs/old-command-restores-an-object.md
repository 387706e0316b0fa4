# An old `restore --object` worked on a newer cluster

The tester of the operator's tools found it.

## How it showed

The command of 0.3.0 restored an object in a cluster of format 4. It does not check that the backup is from the cluster's past.

## Cause

The command makes that check, and the host did not know the command's release.

## Fix

Each piece names the command's newest format. From format 4 on, a host refuses a piece whose format is below the cluster's.

## Cost

An old command whose upload spans the rise of the format fails, and leaves the object's state as it was.

## Test

`ObjectRestoreTest.commandIsOlderThanTheCluster_itChangesNothing`, and `checks/defects/upgrade/old-command-restores-an-object.js`.
