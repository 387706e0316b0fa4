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

## Renewed tokens

The twin did not help a retry with a renewed token, which an edge without the signing key cannot tell from a forged one. So an edge that has neither an issuer nor an audience to go by no longer decides. It answers a retryable 503 to a keyed request whose JWT names a subject and is not accepted.

The cost is that a webhook with both a JWT of its own and a key is not served until the edges have `--jwt-issuer` or `--jwt-audience`. The error says so. We considered judging by the token's algorithm, but an operator who moves from a secret to public keys has edges of both kinds.

The twin stays. It finds what earlier releases stored for such tokens, and covers a retry while the issuer or the audience is being changed.

## Tests

`PublicPathsTest`.
