# Admitted faults of recovery and of small heaps

| Item | Outcome |
|---|---|
| A salvage passes over sound entries | [Fixed](bugs/salvage-passes-over-sound-entries.md) |
| An object that is restored after a `vouch` applies a key twice | [Fixed](bugs/object-restored-after-a-vouch-applies-a-key-twice.md) |
| A repeated rollback goes back twice | [Fixed](bugs/repeated-rollback-still-goes-back-twice.md) |
| `restore --replace` ends a hold unchecked | [Fixed](bugs/replace-releases-a-held-restore-unchecked.md) |
| A node's buffers have no common budget | [Fixed](bugs/large-turns-end-a-small-node.md), but values of just over 1 MiB can still fill a heap of 256 MiB |
| Drained hosts stay unused | [Fixed](bugs/drained-hosts-stay-unused.md) |
| Clients are not told of full disks | [Fixed](bugs/nothing-measures-free-disk-space.md) for calls that have reached a shard |
| A removed deploy key stops hosts | [Fixed](bugs/removed-deploy-key-stops-restarted-hosts.md) for a restart. A new host must wait |
| SIGTERM soon after another node's loss | [Left](bugs/stop-during-a-short-pause-stops-every-shard.md#why-it-is-not-fixed). `OrderlyStopTest` has two expected failures |
| One of two voters is gone, and the third is ahead of the survivor | [Fixed](bugs/third-with-more-entries-waits-after-vouch.md) later |
