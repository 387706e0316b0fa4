# A retry with an expired token without a scope applied twice

The tester of the clients and connectors found it.

## How it showed

A signed-in user without any scope ordered on a public path. Over a minute after the token had expired, another edge took the retry for a stranger's.

## Cause

Such a token counted as ours only at an edge that had once accepted it.

## Fix

A token counts as ours if it has our signature, whatever its age, or names our issuer and audience.

It cannot be told from another system's token if the edge lacks its key and has neither `--jwt-issuer` nor `--jwt-audience`. So the host also looks up the key that the request would have had if its token had been judged the other way, and refuses a repeat with `key_expired`. A stranger's record counts only for the very same token. Otherwise anybody could use up a user's key by claiming that subject.

## Cost

A keyed request without a scope, whose token names a subject, needs a third lookup. That holds from format 4 on, and only within the key window: an expired key has no fingerprint, so it would tell any stranger which keys a subject has used.

## Tests

`PublicPathsTest`.
