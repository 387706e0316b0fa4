# Public path applies a retry twice once the token expires

It was found by the tester of the edge.

## How it showed

A keyed request to a public path ran twice when its token expired before the retry.

## Cause

Every refused token made its request a stranger's, under another key.

## Fix

A valid token has its subject's keys, whatever its scope or page. A keyed request gets 401 if its token is meant for this cluster but is not accepted. The old and the new form of a key refuse each other, and the new one is recorded from format 4 on.

## Cost

A client with an expired token must renew or drop it. A retry without a scope that crosses the rise to format 4 gets `key_expired`, and is not applied.

## Test

`PublicPathsTest`.
