# Unfit arguments reached a TypeScript method

The tester of TypeScript found it.

## How it showed

Six arguments that do not fit their types got 200.

## Cause

Schemas lost `bigint` literals, what intersections say of arrays, and the patterns of keys. A fraction was rounded before it was checked.

## Fix

Schemas keep all three, and a rounded fraction is no integer. The build refuses a union whose members confuse bytes with strings.

## Cost

Arguments with long fractions are scanned once more.

## Tests

`arguments.test.ts` and `build.test.ts`.
