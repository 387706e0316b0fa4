# A malformed body failed a TypeScript handler

The tester of clients and connectors found it.

## How it showed

If `json()` or `formData()` could not parse the body, the client got 500. In Java malformed JSON is a rejection.

## Cause

They throw a `SyntaxError` or a `TypeError`, which counted as a bug in the handler.

## Fix

They throw the same errors, so code that catches those still works. If one ends the turn, it counts as a rejection with the code `bad_body`.

## Cost

Such a request gets 409 instead of 500, and is no longer logged as a bug.

## Test

`web.test.ts`.
