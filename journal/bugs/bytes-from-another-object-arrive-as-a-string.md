# Bytes from another object arrived as a string

The tester of TypeScript found it.

## How it showed

A result that was declared `unknown` was saved as base64.

## Cause

The host dropped the mark of whole bytes.

## Fix

It passes the mark of a TypeScript callee. Within a project, bytes in an argument that is not declared so fail the sender's turn.

## Cost

A Java callee's bytes are still a string, as documented.

## Tests

`refusals.test.ts`.
