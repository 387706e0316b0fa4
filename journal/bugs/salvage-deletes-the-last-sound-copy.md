# A salvage deleted the last sound copy

The tester of storage found it on real processes, at ac941e04.

## How it showed

A region was down, and one of the two voters came back empty. The other had one flipped bit in an old entry of its newest log file, and noticed that as it refilled its partner.
It had every write in its table. It logged "its log is sound", cut the file off at that bit, and deleted the table. After `vouch`, a counter that had been acknowledged as 120 read 20.

## Cause

Any bad record in the newest file counted as a torn tail, and even code that only meant to read the log cut it there. `Salvage` then discarded the table without comparing it with the log's end.
The same disregard for a sound table set a whole folder aside for one bad bit in a checkpoint's `seal`, in JRaft's list of its files, or in an older log file.

## Fix

- A bad record up to the commit mark is damage. Beyond the mark it still counts as torn: a power cut can leave sound records behind an unwritten page, on all replicas at once.
- Readers use `LogSurvey`, which opens files only to read, and finds the sound stretches on both sides of a bad record.
- A running replica that meets damage saves its table before it closes.
- A sound table that is ahead of what the log can rebuild becomes the checkpoint. A table knows neither its last entry's term nor the voters, so `meta/commit-point` keeps those outside the log.
- If a gap is left, the replica keeps what comes before it, and lends what follows as a [former log](damaged-tables-discard-sound-logs.md).
- A second salvage before the replica has caught up keeps what the first set aside, as `.damaged_earlier`.

## Cost

One more small, unsynced write beside each commit mark. An older release ignores that file.

## Tests

`LastCopyTest` damages entries, seals and lists while only one replica has the last writes. `RaftLogTest.anyByteOfACommittedRecordIsWrong…` demands that readers cut nothing.
`salvage.pml` finds the loss with `CUT_AT_DAMAGE` or `DISCARD_TABLE`, which were the old rules. `./tenure schedules --rounds last-copy` finds it in the old code.
