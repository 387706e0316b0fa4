# A former log was not sent to a peer whose log ended just before it

A tester of the core suspected it from reading the code, and a test then showed it.

## How it showed

a had [set its log aside](damaged-tables-discard-sound-logs.md), and b's disk was empty. c's log ended with the entry just before the first one of a's, so together they had every write. The group waited for `vouch`, which would have lost a's entries.

## Cause

Entries are sent with the index and term of the entry before them, so that the peer can check that the logs match. A former log does not hold the entry before its first, so nothing was sent.

## Fix

At first the sender named the term of its first entry instead. If the peer's entry is of that term, one leader wrote both, and the logs match. That left the case in which the first entry also begins a term.

So whenever a file of the log begins with a new term, the replica now notes the term before it (`PrecedingTerms`). It takes that term from the older file, or from the checkpoint that has replaced the log. Each start makes any note that is missing, which covers the files that d105f5d5 wrote.
A peer whose later entries were never committed is also offered the log from its very beginning. The peer's check is unchanged.
[A later fix](bad-entry-before-a-new-term-hides-the-rest.md) makes such a note at every change of term.

## Cost

One empty file in `meta`, and one sync, for each file of the log that begins with a term. d105f5d5 ignores those files.

## What is left

No note can be made for the oldest file of a log that d105f5d5 has cut, since that version deleted the entry before it. Until this version has cut the log again, a peer's log must end inside that file, or just before it in the same term.
Otherwise the peer's last entry may be one that a later leader has replaced, and nothing on either disk rules that out. Its note of what is committed does not, since that may be newer than its log if the files were copied one by one. `DerivedDataTest` demands the wait.

## Tests

`DerivedDataTest.sharedFilesAreDamaged_andTheLogBeginsJustAfterTheThirdsEnds_theyStillMeet` failed before the first fix, and `…andTheLogBeginsATermJustAfterTheThirdsEnds_theyMeet` before the second.
`RaftLogTest` covers the checkpoint, the files of d105f5d5, and a note whose entries have been replaced.

A second tester checked the first fix, and damaged two of three disks at random under load, with no wrong answer. Those runs are not known to have hit the exact boundary, which only the tests above show.
