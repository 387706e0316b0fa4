# A retry with an expired token without a scope applied twice

The tester of the clients and connectors found it.

## How it showed

A signed-in user without any scope ordered on a public path. Over a minute after the token had expired, another edge took the retry for a stranger's.

## Cause

Such a token counted as ours only at an edge that had once accepted it.

## Fix

A token counts as ours if it has our signature, whatever its age, or names our issuer and audience.

## Cost

It cannot be told from another system's token if the edge lacks its key and has neither `--jwt-issuer` nor `--jwt-audience`. Such a retry still counts as a stranger's.

## Tests

`PublicPathsTest`.
