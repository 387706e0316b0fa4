# TypeScript changed values that Java keeps or refuses

The tester of the clients and connectors found it.

## How it showed

`9007199254740993.0` was rounded for `Json` and `number | bigint`. Of two arguments with one name, the last was taken. A handler's `text()` gave U+FFFD for Latin-1.

## Cause

Only plain digits counted as a whole number. The rest is what `JSON.parse` and `Request` do.

## Fix

A whole number with a point or an exponent is a `bigint` where the type allows one, unless it is just how a `number` is written. A `number` takes the nearest value, as a Java `double` does.
A repeated name gets 400 at any depth. `text()`, `json()` and a URL-encoded `formData()` reject with `bad_body`.

## Cost

Arguments with a comma are scanned once more. A handler that takes another encoding has to decode `arrayBuffer()`.

## Tests

`arguments.test.ts` and `web.test.ts`.
