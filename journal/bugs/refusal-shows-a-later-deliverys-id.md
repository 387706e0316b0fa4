# A refusal showed a later delivery's id

Reading the code found it, in the first fix of [strangers' keys](stranger-spoils-a-webhooks-key.md). No release has it.

## How it showed

A stranger sent a webhook's future key, and read in the refusal the id that the real delivery then drew.

## Cause

Ids follow from the key, and a refusal leaves that free.

## Fix

A turn under a guessable key that draws an id and changes nothing runs again with a random key. So does the turn that judges a repeat. A count of refusals in the key's record would have expired with that record.

## Cost

Such a refusal runs twice.

## Tests

`PublicPathsTest`.
