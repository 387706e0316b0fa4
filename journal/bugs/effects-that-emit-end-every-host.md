# Effects that emit ended every host

The tester of TypeScript found it.

## How it showed

64 effects that emitted 12 MB each filled one host's heap after another.

## Cause

Unread frames were bounded by their number, and for each effect.

## Fix

They share 32 MiB for the host, which is reserved before a frame is read. A frame above 4 MiB is skipped, and fails its effect. A start's frame is made only when the pipe takes it.

## Cost

While the budget is used up, all of the host's TypeScript effects that report anything wait.

## Tests

`ScriptOutcomesTest`.
