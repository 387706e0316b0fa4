# Overwrites filled every disk for good

A tester found it.

- **How it showed.** Values that took under a quarter of each disk were overwritten again and again. Replaced rows filled all three disks, and the shards took no write from then on.
- **Cause.** A merge needs room for the rows that stay, and nothing looked at the free space until one was due. Merges were due after tenfold growth. The reclaimer passed over small tables, rested for three minutes, and missed replaced rows behind shortened index keys.
- **Fix.** `Headroom` watches all of a node's tables. It does nothing while the free space exceeds their size by an eighth and 256 MiB. Below that it surveys each table that has changed by a tenth, and merges one as soon as dead rows take as much as would be left beside the largest merge. Writes get half of what a merge leaves, and then wait for it. On such a disk a checkpoint follows every merge at once, since the last one holds the old files, and those count against what is kept for a follower. A survey now looks for a row's earlier versions under its own key.
- **Cost.** On a tight disk a table may be rewritten whenever a tenth of it is dead, writes may wait for a merge, and the log reaches less far back. Elsewhere each write of a buffer asks for the free space, and the reclaimer sees more of the tables that are half replaced.
- **Limits.** A follower whose writes wait still gathers log. With 30 MB/s of overwrites and 470 MiB free, earlier forms of this fix lost that race. Live rows can still fill a disk, and a disk that is full already needs room from its operator. A long backup or move keeps the rows that it reads.
- **Tests.** `HeadroomTest`, and the script `storage/overwrites-fill-every-disk-for-good`.
