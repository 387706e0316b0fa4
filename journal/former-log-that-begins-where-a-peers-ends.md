# A former log was not sent to a peer whose log ended just before it

A tester of the core suspected it from reading the code, and a test then showed it.

## How it showed

a had [set its log aside](damaged-tables-discard-sound-logs.md), and b's disk was empty. c's log ended with the entry just before the first one of a's, so together they had every write. The group waited for `vouch`, which would have lost a's entries.

## Cause

Entries are sent with the index and term of the entry before them, so that the peer can check that the logs match. A former log does not hold the entry before its first, so nothing was sent.

## Fix

The sender names the term of its first entry instead. If the peer's entry is of that term, one leader wrote both, and the logs match. The peer's check is unchanged, and there is no cost.

## What is left

If the former log's first entry also happens to be the first of a term, the two logs have no term in common, and nothing shows that they match. The group then waits, as it does for logs that do not meet.

## Tests

`DerivedDataTest.sharedFilesAreDamaged_andTheLogBeginsJustAfterTheThirdsEnds_theyStillMeet` failed before.
The test after it, which is expected to fail, shows what is left.

A second tester checked the argument, and damaged two of three disks at random under load, with no wrong answer. Those runs are not known to have hit the exact boundary, which only the test above shows.
