# A retry around a sound call quarantined the caller

The tester of TypeScript found it.

## How it showed

Each call got 500 after 5 s.

## Cause

The loop caught the error by which the host ends a run, and JavaScript has none that cannot be caught.

## Fix

A failed run that goes on using its object for 200 ms reports its end, and ends its process.

## Cost

Such a loop costs that time and a process for each call.

## Tests

`refusals.test.ts`.
