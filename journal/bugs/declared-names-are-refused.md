# Names that an author had declared were refused, and two conversions remained

## How it showed

A tester who tried to break [an earlier fix](argument-of-another-variant-is-accepted.md) compared about 250 arguments with d105f5d5. An empty or padded `@JsonAlias`, `""` for a default constant and a variant's `@JsonTypeName` had become a 400.
`" MAY"` was still a `Month`, and a member with `@JsonMerge` still took another variant.

## Cause

The checks knew only the name that would be written. `Month` has a reader of its own, and merging enters a reader by another method.

## Fix

The checks take the declared names too, and cover `Month` and merging. A number for a time is allowed on purpose, and [the documents](../../docs/values.md#arguments-results-and-events) now say so.

## Cost

Requests that relied on the two conversions get a 400.

## Tests

`UnconvertedArgumentsTest`.
