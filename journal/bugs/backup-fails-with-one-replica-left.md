# A backup failed when only one replica was left

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/backup-fails-with-one-replica-left.js` loses two regions during a copy that has more than a minute to go. The survivor dropped its snapshot, and the backup failed.

After a first fix it still failed now and then on a busy machine: "group 1 has not answered for 15 s".

## Cause

A snapshot lapses after a minute unless it is kept, and the order to keep it took effect only through the group's log.

The command also reported its snapshots as soon as each leader had taken one. A follower takes its own only when it hears that the entry is committed, and one whose peers died before that declined every read.

## Fix

The command sends that order to every replica, and each follows it as it arrives. A leader still logs it too, for commands of the earlier version, which tell only the leader.

Before it reports the snapshots, the command waits until every replica answers a read of its snapshot. If one cannot be reached, or is still behind after `--patience`, the command names it and goes on.

## Cost

Two more small messages for each group every ten seconds of a backup.

The copy begins later by the time that the slowest replica needs, and by up to 10 s if a replica is silent.

## Tests

`ExportImportTest.groupHasLostItsQuorum_aReplicaStillKeepsItsSnapshotWhileItIsAskedTo` fails without the first fix. `BackupWriterTest.twoReplicasAreLostAsSoonAsTheSnapshotsAreReported_theThirdIsEnough` fails without the second, against a stand-in for the relay.
The script exited with 0 in one run with both fixes.
An independent review read the wait against a replica that is down, frozen or behind. Each delays the copy, and none fails it.
