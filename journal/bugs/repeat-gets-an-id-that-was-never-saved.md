# A repeat got an id that was never saved

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A handler recognised a repeat, and answered it with a `randomId()` other than the saved one.

## Cause

The turn that judges a repeat had a random key.

## Fix

It has the real key. If it draws an id, its answer is shown only if that equals the first, apart from its status, or if a further run with other ids gives the same answer.

At first there was no such run, and the tester of hosts found that an honest repeat got `key_expired` (`hosts/recognised-repeat-gets-key-expired`).

## Cost

Such a repeat runs twice. It gets `key_expired` if the two answers differ, as they do if they hold an id or the time.

## Tests

`PublicPathsTest`.
