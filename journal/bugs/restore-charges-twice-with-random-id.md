# Restore charges twice with a random id

It was found by the tester of the operator's tools.

## How it showed

A message's turn passed `randomId()` to an independent call. After a backup under load and its restore, up to 27 of 300 orders were charged twice.

## Cause

Ids are hashes under the map's `id_secret`. The backup lacked it, so the new cluster drew another. A call's key includes its arguments, so the repeat looked new.

## Fix

The manifest has the secret, and a cluster that awaits its restore takes it over. A cluster that serves never does.

The secret of an older backup cannot be recovered. But a callee keeps its answer until the calling alarm, hook or message has finished, so `UnfinishedCalls` finds those callees. `restore` names them, and lets no pending work run before `--release`.

A client's call leaves no kept answer. So the map notes that the secret was lost, and a host knows the backup's half-done records by their lack of chained keys. It fails a retry of one that has drawn an id and comes to an independent call. Later backups [pass that note on](second-restore-forgets-the-lost-ids.md).

## Cost

Whoever can read a backup can predict the ids of the cluster and of its successors. A backup of 0.3.0 is read once more, and is held even if its unfinished calls passed no id, which the backup does not show. A client's retry fails even if its call does not pass the id that it has drawn.

## Test

`BackupWriterTest`, `OperatorRequestsTest`, `ManifestTest`, and `BackedUpObjectTest` for older backups. `RandomIdsTest` has the client's retry.
