# A caught refusal saved half of a TypeScript turn

The tester of TypeScript found it.

## How it showed

A debit was saved without the order whose value was refused.

## Cause

The worker threw its own refusals without failing the turn.

## Fix

Refusals of values, keys, names and SQL's parameters go through `refusal`, which fails the turn.

## Cost

Code can no longer try a value and fall back to another.

## Tests

`refusals.test.ts`.
