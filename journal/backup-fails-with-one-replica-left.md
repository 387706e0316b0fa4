# A backup failed when only one replica was left

## How it showed

`checks/defects/backup-fails-with-one-replica-left.js` loses two regions during a copy that has more than a minute to go. The survivor dropped its snapshot, and the backup failed.

## Cause

A snapshot lapses after a minute unless it is kept, and the order to keep it took effect only through the group's log.

## Fix

The command sends that order to every replica, and each follows it as it arrives. A leader still logs it too, for commands of the earlier version, which tell only the leader.

## Cost

Two more small messages for each group every ten seconds of a backup.

## Tests

`ExportImportTest.groupHasLostItsQuorum_aReplicaStillKeepsItsSnapshotWhileItIsAskedTo`, which fails without the fix. The script and its control exit with 0.
