# A leftover promise's refused write was read

The tester of TypeScript found it.

## How it showed

Reads showed a cached total that was never saved.

## Cause

The write was refused, but the instance stayed, with its changed field.

## Fix

Such a refusal spoils the instance, which is not used again. A later turn that is running on it counts as not run.

## Cost

That turn's client gets 429, and has to retry.

## Tests

`refusals.test.ts`.
