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

`ExportImportTest.groupHasLostItsQuorum_aReplicaStillKeepsItsSnapshotWhileItIsAskedTo`, which fails without the fix. The script and its control exited with 0 when the fix was made.

## Still open

At 8ab6703c, on a busy machine, the script failed again: "group 1 has not answered for 15 s". It is therefore an expected failure.

The cause has not been traced. The likely one is that the command reports its snapshots as soon as a quorum has the entry, so the replica that survives may not have applied it yet. If so, the fix is to wait until every replica that answers has the snapshot.
