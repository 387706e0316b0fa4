# An empty `OptionalInt` could not be passed

A new test of public paths found it.

## How it showed

A call between objects with `OptionalInt.empty()` failed: "argument may not be null".

## Cause

Only `Optional` counted as optional.

## Fix

`OptionalInt`, `OptionalLong` and `OptionalDouble` are empty if their argument is null or left out.

## Cost

None.

## Tests

`PublicPathsTest`, whose handler makes such a call.
