# A TypeScript turn that waited for ever earned no strike

The tester of TypeScript found it.

## How it showed

Five such turns left their object without a quarantine.

## Cause

The thread that reads the pipe never looks as if it waited.

## Fix

A turn waits if Linux says that both its process and that thread sleep.

## Cost

Without `/proc`, such a turn is stopped after 20 s as not run.

## Tests

`InterruptedWorkTest`.
