# The second run of a webhook charged twice

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A turn that had timed out [ran again with a random key](refusal-shows-a-later-deliverys-id.md), made an independent call and timed out again. Its retry repeated that call.

## Cause

The random key is stored nowhere.

## Fix

Such a run goes back to the real key before any call that cannot be rolled back, and a timeout causes no second run.

## Cost

None.

## Tests

`PublicPathsTest`.
