# New signing key turns a caller into a stranger

It was found by the tester of the edge.

## How it showed

While an edge fetched a new key, a caller ran as a stranger, and its retry ran again.

## Cause

`WebRoute` swallowed the temporary refusal.

## Fix

The client gets that 503.

## Cost

None.

## Test

`PublicPathsTest`.
