# TypeScript stored a `Date` without its named members

The tester of clients and connectors found it.

## How it showed

A `Date`, `Map`, `Set`, `Uint8Array` or `Buffer` with a member of its own was stored without it, and the turn succeeded.

## Cause

Only arrays were checked for named members.

## Fix

Such a value fails the turn. Bytes are compared with a bare view of themselves, since listing their keys would make a string of every index.

## Cost

A program that stored such values must now put the value and its members in a plain object.

## Test

The cases `namedDate` to `namedBuffer` in `typescript/test/objects.test.ts`.
