# The release archive lacked the sources of two examples

A tester found it.

## How it showed

The Drizzle example's README says to copy `storage.ts`, which the archive did not have. The tldraw example had only its README too.

## Cause

`deploy/release` copied each example's `src/main`, which only the Java ones have.

## Fix

It also copies the sources of those two.

## Tests

`ReleaseArchiveTest`.
