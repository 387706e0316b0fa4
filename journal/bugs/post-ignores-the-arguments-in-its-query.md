# Post ignores the arguments in its query

It was found by the tester of the edge.

## How it showed

A `POST` ran without the argument in its query.

## Cause

The query was dropped.

## Fix

The call gets 400.

## Cost

A `POST` may not have an unrelated query either.

## Test

`ArgumentFormsTest`.
