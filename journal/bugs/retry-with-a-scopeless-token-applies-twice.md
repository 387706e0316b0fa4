# A retry with an expired token without a scope applied twice

The tester of the clients and connectors found it.

## How it showed

A signed-in user without any scope ordered on a public path. Over a minute after the token had expired, another edge took the retry for a stranger's.

## Cause

Such a token counted as ours only at an edge that had once accepted it.

## Fix

A token counts as ours if it has our signature, whatever its age, or names our issuer and audience.

It cannot be told from another system's token if the edge lacks its key and has neither `--jwt-issuer` nor `--jwt-audience`. So the host also looks up the key that the request would have had if its token had been judged the other way, and refuses a repeat with `key_expired`. A stranger's record counts only for the very same token. Otherwise anybody could use up a user's key by claiming that subject.

After the key window only the key's mark is left, and refusing by that alone would tell any stranger which keys a subject has used. So the commit also uses up a marker that is a hash of the key and the token. An expired key counts only with the marker of the request's own token.

## Cost

A keyed request without a scope, whose token names a subject, needs a third lookup. Unless its key is a UUIDv7, it leaves a third mark, which is kept for good like the other two. All this holds from format 4 on.

## What is open

A retry that comes after the key window, with a renewed token, to an edge that judges it the other way still applies again. An edge without the signing key cannot tell that token from a forged one, so a refusal would show strangers which keys are used.

## Tests

`PublicPathsTest`, which has an expected failure for the renewed token.
