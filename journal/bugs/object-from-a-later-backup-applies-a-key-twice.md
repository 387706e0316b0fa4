# Object from a later backup applies a key twice

It was found by the tester of the operator's tools.

## How it showed

A cluster went back to Monday's backup and took one object from Tuesday's. A repeat of a write in Tuesday's state was applied again.

## Cause

The restore of one object copies no keys and no positions of messages. It assumed that the live object knows all that the backup knows.

## Fix

A restored cluster notes its source and how far each shard's log had got. The command refuses a backup that is not in the cluster's past. We did not merge the keys: they are rows of the shard, partly hashed and dated by its own clock, which no commit of an object can write.

The first draft read the map through the backup's path, which an edge with a certificate refuses. So the object's host tells the history.

## Cost

Such a backup needs `--forget-keys`. So does any backup from before a restore by 0.3.0, except the restored one, and any from before the last but one restore.

## Test

`ManifestTest` and `RepairTest`.
