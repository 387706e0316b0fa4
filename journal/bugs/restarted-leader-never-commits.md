# A restarted leader with a long log never committed

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

All three stores restarted, one behind and one empty. The leader had over 96 MiB of log since its checkpoint. The shard stayed down with all three up.

## Cause

A restarted leader knows only that its checkpoint is committed. It learns more when a follower has its first new entry, at the end of the log. Until then a follower can apply nothing. JRaft keeps unapplied entries in memory, and refuses more at 96 MiB.

## Fix

A follower that has applied all that its leader says is committed drops those copies, once they exceed 8 MiB and no write or truncation is waiting (`EntriesInMemory`). JRaft reads the entries from the log later, as it does after a restart. The limit of 96 MiB still bounds the heap, and still slows a leader down for a follower that applies slowly.

## Cost

Such entries are read back from the log.

## Tests

`LongLogTest` has 104 MiB of log, and failed without the fix. `checks/defects/restarted-leader-never-commits.js` passes. An independent review read the dropping of copies against truncations and overlapping syncs, and found no fault.
