# A client could read the operators' OpenAPI document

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
