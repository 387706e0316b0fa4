# Read only token predicts random ids

It was found by the tester of the operator's tools.

## How it showed

A read-only admin token fetched the secret behind `randomId()`.

## Cause

The backup's paths asked for no full token.

## Fix

They do.

## Cost

None.

## Test

`PublicPathsTest`.
