# A webhook with its own JWT got 503

The tester of the clients and connectors found it, in the fix of [new signing keys](new-signing-key-turns-a-caller-into-a-stranger.md). No release has it.

## How it showed

With `--jwt-keys URL`, each delivery that carried another system's JWT was told to retry.

## Cause

Any unknown key counted as one that the provider might just have published.

## Fix

Only a token that presents itself as ours waits for the keys.

## Cost

None.

## Tests

`PublicPathsTest`.
