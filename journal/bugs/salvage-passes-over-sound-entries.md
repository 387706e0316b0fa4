# A salvage passed over sound entries

The tester of the storage fixes found it on real processes.

## How it showed

c was behind, and b was emptied. The log of a had every later write, one bad bit in an old entry that c had too, and a torn tail. The shard said that no disk had the writes, and the `vouch` that it asked for lost 100 of them.
The same happened if one log had two bad entries, and another log had one between them.

## Cause

One position stood for two things: how far a [former log](damaged-tables-discard-sound-logs.md) can be lent, and that its replica had acknowledged nothing beyond it. If the second was in doubt, nothing was lent.
And only the stretch after the last bad entry was ever read.

## Fix

- `FormerEnd` says where the sound entries end, and whether that is the log's true end. Only a true end lets the replica stop counting as emptied. Either kind is lent, and makes a `vouch` wait.
- Each sound stretch is lent as a log of its own. It was the end of that replica's log at one time, so the rule that `restart.pml` checks is unchanged: a follower may take any higher log.
- A replica also lends to itself. Otherwise its later stretches were out of reach if it had the highest log, and the third had none.
- A second salvage keeps lending what the first set aside.

## Cost

A probe's answer has one more field, which older releases ignore. They do not wait for a log whose end is in doubt, as before.
If such a log is higher than every voter's and meets none, the group now waits for `vouch`, as it does for a whole one.

## Tests

Four cases of `LastCopyTest`: `logHasABadEntryAndATornTail_…` twice, `oneLogHasTwoBadEntries_…` and `whatASalvageKeptIsDamagedToo_…`. `checks/defects/recovery/salvage-passes-over-sound-entries.js` has the first and the third.
