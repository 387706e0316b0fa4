# A restored cluster reused effect keys and secret ids

The tester of the fixes to storage found it. No release has it.

## How it showed

After a restore, three new customers got the effect keys and the random links of three whom the lost cluster had served after its backup.

## Cause

Backups had begun to carry the secret behind ids. A message's ids follow from its number, and a restored outbox counts on from the backup.

## Fix

A message or effect notes the generation that made it, and that is part of its turns' keys. Items from the backup keep theirs.

## Cost

A few bytes for each item in a restored cluster.

## Tests

`RandomIdsTest`.
