# A bad entry before a new term hid the rest

The tester of the fixes to salvage found it.

## How it showed

One replica was behind, one disk was emptied, and the third had a bad bit in the last entry of a term. The first had that entry whole. Still nothing was lent, and after `vouch` 40 of 60 writes were gone.

## Cause

Entries are lent together with the term of the one before them, which the borrower's own entry must have. `PrecedingTerms` had [notes only for the starts of files](former-log-that-begins-where-a-peers-ends.md), but damage can make a log begin anywhere. Without a note the lender names the term of its first sound entry. That is safe, and it cannot match if that entry begins a term.

## Fix

A replica notes every rise of the term in its log, before it acknowledges the entry. Each start makes the notes that are missing, so it covers what earlier releases wrote.

The borrower's check, the messages and the form of a note are unchanged. So the fix needs no new format, and the models, which leave out how two logs are shown to meet, stay as they are.

## Cost

Each term in a log has one empty file in `meta`, until the log is cut. The first append of a term waits for one more sync, of that folder.

## What was ruled out

These were weighed, and not built.

- Taking the term of the sound entry before the bad one is a guess. The bad entry may be the only one of a leader between the two, and the peer's entry may be the one that it replaced.
- Reading the term from the bad record is a guess too, since the checksum does not say which bytes are wrong.
- The bad record's checksum could be compared with the peer's entry. That needs a new message, and fails when the damage takes the record's header, as a lost sector does.

## What is left

An entry that was damaged before this release first started on its log has no note, unless a file begins just after it. If it is the last of a term, and no other disk has the next entry, the group waits, and `vouch` loses the later entries. Restore a disk or a backup then.

## Tests

`LastCopyTest.lastEntryOfATermIsDamaged_theThirdEndsWithThatOne_andIsLentTheRest` fails without the fix. So do the cases of `RaftLogTest` for terms that rise within an append or a file, for an earlier release's log, and for an entry that has replaced another.
The script `recovery/bad-entry-before-a-new-term-hides-the-rest` runs it on real nodes.
`LastCopyTest.lastEntryOfATermWasDamagedUnderAnEarlierRelease_theRestIsLent_expectedToFail` shows what is left.
