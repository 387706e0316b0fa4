# A large id was saved as another number

The tester of TypeScript found it.

## How it showed

For `number | bigint` or an optional `Json`, 76561198000000020 became 76561198000000016.

## Cause

The first variant that fitted was taken, and a double's shortest spelling fits `number`.

## Fix

A union takes the variant that rounds least, at any depth.

## Cost

Nothing for smaller numbers.

## Tests

`arguments.test.ts`.
