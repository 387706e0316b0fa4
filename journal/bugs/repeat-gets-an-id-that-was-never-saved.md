# A repeat got an id that was never saved

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A handler recognised a repeat, and answered it with a `randomId()` other than the saved one.

## Cause

The turn that judges a repeat had a random key.

## Fix

It has the real key. If it draws an id, its answer is shown only if that equals the first, apart from its status.

## Cost

Any other such repeat gets `key_expired`.

## Tests

`PublicPathsTest`.
