# String parameter gets base64

It was found by a reader of the documents.

## How it showed

A `String` parameter got the base64 of a raw body.

## Cause

The host did not know which argument had come as bytes.

## Fix

The call names it, and the host answers 400, for binary frames too.

## Cost

None.

## Test

`ArgumentFormsTest`.
