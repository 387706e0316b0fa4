# A client could read the operators' OpenAPI document

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A token with the scope `read:*/x` got the document at `/v1/objects/.application/x/openapi`.

## Cause

The document comes from a type that is built into every host, and the path for objects took that like any other.

## Fix

That path answers `unknown_type` for it.

## Cost

None.

## Tests

`BuiltInTypeTest` fails without the fix.
