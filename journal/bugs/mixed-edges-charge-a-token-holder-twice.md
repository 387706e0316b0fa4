# Mixed edges charged a token's holder twice

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

A request was left half done through a new edge. Its retry through an old one drew another id, and repeated an independent call.

## Cause

A half-done turn left no marker for the other form of its key.

## Fix

A half-done HTTP request leaves one.

## Cost

Its retry through an edge of the other kind gets `key_expired`.

## Tests

`PublicPathsTest`.
