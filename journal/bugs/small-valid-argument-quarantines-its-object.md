# A small valid argument quarantined its object

The tester of TypeScript found it.

## How it showed

A formula of 978 bytes was still being checked after 5 s.

## Cause

Each variant of a recursive union read the whole subtree again.

## Fix

A reading remembers its verdict for each value and recursive type.

## Cost

One entry of a map for each such value.

## Tests

`arguments.test.ts`.
