# An early merge during a backup filled every disk

A tester found it in [the fix for overwrites](overwrites-fill-every-disk-for-good.md), before that was released.

- **How it showed.** Values that took a third of each disk were overwritten or cleared during a backup. Both versions fitted, but the stores began a merge that filled their disks.
- **Cause.** `Headroom` took the replaced rows for dead, and left no room for them. The backup's snapshot made the merge keep them.
- **Fix.** While a table has a snapshot, none of its rows counts as dead, so `Headroom` does not merge it.
- **Cost.** For that time a table has no early merge, as in 0.4.0, even of rows that the snapshot does not hold.
- **Tests.** `HeadroomTest`, and the script `storage/early-merge-during-a-backup-fills-every-disk`.
