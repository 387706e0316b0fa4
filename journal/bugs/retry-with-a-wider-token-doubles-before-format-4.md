# A retry with a wider token applied twice before format 4

The tester of the upgrade found it.

## How it showed

While the format was 3, a token gained its scope between a request and its retry. Both applied.

## Cause

Without the scope, the request was recorded under the strangers' key, for the sake of older edges.

## Fix

It is recorded under its caller's key in every format, and leaves the marker that older edges look for.

## Cost

During an upgrade, such a retry gets `key_expired` if its edge runs the other release.

## Tests

`PublicPathsTest`.
