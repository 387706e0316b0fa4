# An object that was restored after a `vouch` applied a key twice

The tester of the storage fixes found it on real processes.

## How it showed

Two disks were lost, and `vouch` gave up a shard's last writes. `restore --object` brought them back from the cluster's own backup, without their keys. Repeats applied again, and a total of 201 became 401.

## Cause

[The check](object-from-a-later-backup-applies-a-key-twice.md) trusted every backup that had the cluster's id. But a `vouch` forks the history too.

## Fix

A `vouch` skips a million terms, and the map has each group's rounded term. A backup notes those of its shards, and so does a cluster that is restored from it. The command refuses a backup if any shard's differs.
The map learns of a `vouch` a moment late, and not at all while the coordinators are down. So a leader tells its term with each tenancy that it opens, and the object's host reports the higher one.

## Cost

After any `vouch` for a shard, earlier backups need `--forget-keys`, even if nothing was lost. No node knows what a `vouch` has given up. A backup by 0.3.0 has no terms, so it counts as older than every `vouch`.

## Tests

`ManifestTest`, `RestoreRowsTest`, and `checks/defects/recovery/object-restored-after-a-vouch-applies-a-key-twice.js`.
