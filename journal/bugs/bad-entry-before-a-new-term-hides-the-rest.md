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

## Logs without notes

An entry that was damaged under 0.3.0 or earlier has no note. So the lender also sends the checksum that the bad record names, and that of its bytes. A borrower whose own entry has one of them holds the very entry that was lost, since the checksum covers the index and the term. It reads that entry from its disk to find out.

## What is left

Nothing of the entry may be left: a sector has taken its record's start, or d105f5d5 has cut the log just behind it. If it was the last of a term, and no other disk has the next entry, the group waits, and `vouch` loses the later entries.

The disks cannot decide this in general. Let the peer's log end with entry 10 of term 3, and the other begin with entry 11 of term 5. The lost entry 10 may be the peer's. Or it is one of term 4 that replaced the peer's, and then joining the logs would make a history that never was.
Only a peer that knows its entry to be committed could tell, and we do not rely on that, since those releases skipped no terms at a `vouch`.

## Tests

`LastCopyTest.lastEntryOfATermIsDamaged_theThirdEndsWithThatOne_andIsLentTheRest` fails without the fix. So do the cases of `RaftLogTest` for terms that rise within an append or a file, for an earlier release's log, and for an entry that has replaced another.
The script `recovery/bad-entry-before-a-new-term-hides-the-rest` runs it on real nodes.
`LastCopyTest.lastEntryOfATermWasDamagedUnderAnEarlierRelease_theRestIsLent` needs the checksums, and `…WasWipedOutUnderAnEarlierRelease_theRestIsLent_expectedToFail` shows what is left.
