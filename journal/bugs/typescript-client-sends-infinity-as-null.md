# The TypeScript client sent NaN and the infinities as null, and a Map as an empty object

A tester found the first by reading.

## How it showed

A call with `{ limit: Infinity }` had the body `{"limit":null}`, and one with a `Map` had `{}` in its place. A host cannot tell those from a null or an empty map that was meant.

## Cause

The client left its arguments and presences to `JSON.stringify`, which does that without an error.

## Fix

Such numbers are sent as the strings that [a host reads](../../docs/values.md). A `Map` or a `Set` is refused with a `TypeError` before anything is sent.

## Cost

A program that passed a `Map` or a `Set`, and did not miss its content, now gets an error. A host refuses such a string directly for a `double` parameter, as it did the null, and takes it as text for a `String`. The option `json` replaces this rule with that of another library.

## Tests

"A value that JSON lacks is sent as a host reads it, or is refused" in `clients/typescript/test/calls.test.js` fails without the fix.
