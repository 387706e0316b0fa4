# Damage to an older file hid the sound end of a former log

A review of the gate found it by reading the code, and a test then showed it.

## How it showed

Only a and b had the last write. b came back with an old disk. On a, the table files were damaged, and so was an old file of the log, which c did not need. The group went on without the write, and gave no warning.

## Cause

A log counted as a [former log](damaged-tables-discard-sound-logs.md) only if all of its files were sound. Otherwise the replica passed for one that had merely been emptied.

## Fix

A former log now begins after its last damaged or missing file (`LogSurvey`). Nothing is deleted.
If the newest file is damaged as well, nobody can say where the log ended, and the replica counts as emptied, as before. Its sound entries [are lent all the same](salvage-passes-over-sound-entries.md).

## Cost

Availability. If that end does not reach back to any peer's log, the group waits for `vouch` where it used to go on without the writes.

## Tests

`DerivedDataTest.sharedFilesAndAnOlderFileOfTheLogAreDamaged…` loses the write without the fix. `RaftLogTest` has both kinds of damage.
