# A call went to an object of another type

The tester of TypeScript found it.

## How it showed

After `export const Wallet = Account`, a payment to `account/bob` reached `wallet/bob`.

## Cause

One class became two types, and was mapped to the last.

## Fix

A worker refuses two types with one class.

## Cost

The second name needs a subclass.

## Tests

`loading.test.ts`.
