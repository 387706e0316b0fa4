# A cancelled TypeScript effect started afterwards

The tester of TypeScript found it.

## How it showed

Its code began seconds after the cancellation was acknowledged.

## Cause

Nothing was checked again after the wait for a process.

## Fix

The run and the lease are checked just before the start is written, and the worker reads its orders before each start.

## Cost

An effect starts one pass of Node's loop later.

## Tests

`ScriptOutcomesTest`.
