# Tests of one group stopped a replica before it had saved what they assumed

A run of CI failed in `DerivedDataTest.sharedFilesAreDamagedAfterTheLogsWereCutBeyondTheThirds_itIsNotElected`. With 25 ms added to each sync of c, it failed again in the same way.

## Cause

The fault was in the tests. `Group.found` waited until all three replicas were let in, but a founder is let in with an empty log. The test then stopped c before the first entry had reached it. So the gate rightly said that every disk was empty, where the test expected it to name only two.

`Group.awaitAllSavedOn` had a gap of the same kind, which we found by reading. It waited until a replica had applied the lines. A replica may apply an entry that its peers have saved before its own files have it, and many tests stop it next and work on those files.

## Fix

`found` waits until all three follow a, have written its first entry, and no longer count as founders. `FoundersTest` still covers a stop before that. `awaitAllSavedOn` also waits until the log is written as far as it is applied.

`NewcomersCopyTest` vouched once the status no longer said "Waiting to hear", which is also true while the replica opens its files. It now waits for that too. `ReplicationTest` waits for a new machine to be told its leader, which happens just after it is made.

## Cost

Each test takes up to a quarter of a second longer.
