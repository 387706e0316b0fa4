# A key of the first format applies again in another spelling

The author of [the usual spelling](../clients-are-told-the-truth.md#spellings-of-a-key) found this. It is open.

## How it shows

A call is applied at format 1, under a key in quotes or a UUID in capitals. Its client repeats it in another spelling, and it applies again.

## Cause

For 0af4bc01 each spelling was another key, so format 1 records a key as it was sent. A host looks up only the retry's own spelling and the usual one.

## What we considered

Neither of these was built.

- Rewriting the old records. With tokens, a stored key is a hash of its spelling and its caller, so it cannot be rewritten.
- Looking up the other three spellings too. Nothing stored says whether an object has keys of format 1. So every object that has ever had a key other than a UUIDv7 would need up to eight lookups for each keyed call, in every cluster and for good. A UUID in mixed case would still be missed.

## Test

`KeySpellingsTest` has the expected failure.
