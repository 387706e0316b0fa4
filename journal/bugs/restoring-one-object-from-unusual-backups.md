# Restoring one object from unusual backups

`restore --object` kept its promises while its host, its shard's leader or the command was killed. Both of its faults lay in what it assumed of the backup.

## A backup that was taken during a restore

A host copies a restore's pieces into place over many commits, and runs no turn meanwhile. A backup reads the shard and not the host, so it can hold half of the rows in place and the rest as pieces.
A whole cluster that was restored from it finished the copying. But `restore --object` read only the rows in place, and reported success: 27 of the 30 checksums of a test's object were then wrong.

The command now finishes that restore as it reads (`UnfinishedRestore`). Refusing such a backup would have been shorter, but it holds the whole state, and may be the only one that does.

## A backup that is ahead of the cluster

A cluster may go back to Monday's backup, and then take one object from Tuesday's. The object's state then mentions event numbers that this cluster has not reached. A chat's history had the numbers 19 and 20, and its next post got 2.
An object that keys its rows by event number would have overwritten them.

The commit that deletes the old state now also raises the object's last event number above the backup's. Emitting that many empty events would have needed no new field, but a game at 20 Hz has 50 million after a month.
