# `erase` did not wait for the whole archive

A tester found that `erase` exited with 0 while the archive had the object: under a leader without `--archive`, and after a shard had retired in the middle of its pass.

A purge left the map once every shard in the map had said so, and a leader without a place said so at once.

A purge now stays in the map until the archive has settled it (`Archives.hasPurged`), which covers retired shards and earlier writers, and `Receipts` demands that it has left. A leader that cannot purge says why, and the command prints that and exits with 1. The cost is that `erase` waits for the archive's last pass, and that a silent store keeps the purge in the map.

The tests are `ArchivePlannerTest` and `PurgeProgressTest`. The scripts are `erase-skips-the-archive-under-a-leader-without-one.js` and `retiring-shard-keeps-erased-history.js` in `checks/defects/change`.
