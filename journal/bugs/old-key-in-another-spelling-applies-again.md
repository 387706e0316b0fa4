# A key of the first format applied again in another spelling

The author of [the usual spelling](../clients-are-told-the-truth.md#spellings-of-a-key) found this.

## How it shows

A call is applied at format 1, under a key in quotes or a UUID in capitals. Its client repeats it in another spelling, and it applies again.

## Cause

For 0af4bc01 each spelling was another key, so format 1 records a key as it was sent. A host looks up only the retry's own spelling and the usual one.

## Fix

A host asks once whether an object has such keys, and looks up the other spellings only if it has. [The design](../old-keys.md) has the details, and what is left.

## Test

`OldKeysTest`.
