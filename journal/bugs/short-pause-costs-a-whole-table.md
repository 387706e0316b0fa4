# A short pause costs a whole table

## What happened

[On 15 stores](../three-hundred-sites.md#the-second-cluster), one froze for 20 s. It then fetched a checkpoint of 2 GB for one of its shards, and needed two minutes to catch up. Twenty seconds after it woke, the region of that shard's leader froze.
The shard had only one replica that was up to date, so its objects took no write for 41 s. Nothing was lost.

## The cause

A shard kept 128 to 256 MiB of log whatever its size, which at 16,000 writes a second is some 15 to 30 s. The leader kept more only for a follower that was making progress. With 40 stores the log had lasted nearly three times as long.

## The fix

A leader puts off its next checkpoint while a silent peer needs the log, until that has half of the table's size. Tables under 64 MiB are copied as before. A checkpoint that is wanted early, or after 50,000 entries, does not wait.
Making every replica's interval follow its table would also have done, but would make every start read more log.

With the same faults, the store caught up from the log, before the region froze. `CheckpointScheduleTest` holds the rule.

## What is left

Only a leader knows that a peer is silent. After the region's 35 s, its three former leaders still fetched whole tables, probably because their shards' leads had changed hands meanwhile.
