# A bad entry before a new term hides the rest

The tester of the fixes to salvage found it. It is still open.

## How it shows

One replica is behind, one disk is emptied, and the third has a bad bit in the last entry of a term. After `vouch`, 40 of 60 sound writes are gone.

## Cause

Entries are lent together with the term of the one before them. `PrecedingTerms` has notes only for the starts of files, so the term of the bad entry is not known.

## Tests

The script `recovery/bad-entry-before-a-new-term-hides-the-rest` shows it.
