# Both clients' `read` turned null into the text "null"

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

With a null prefix, `call` gave all notes, and `read` gave none, in TypeScript and in Java (`checks/defects/client-reads-null-as-text.js`).

## Cause

A read sends its arguments in the query, and strings without their quotes. So null went as `?prefix=null`, which an `Optional<String>` takes as text.

## Fix

Both clients leave out an argument that is null in JSON. An `Optional` is then empty, and any other parameter is a 400.

## Cost

A read can no longer give null to a `Json` parameter. It gets a 400, and `call` can.

## Tests

`CallsTest.readHasNullArguments_…`, and "a read leaves out what is null in JSON" in the TypeScript client's `calls.test.js`. Both fail on d105f5d5. The script exits with 0.

An independent review tried other values, and found that [a string can arrive as a number](read-turns-a-string-into-a-number.md). Through a Java interface, a `Json` parameter takes null again.
