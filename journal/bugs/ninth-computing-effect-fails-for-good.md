# The ninth computing effect failed for good

The tester of TypeScript found it.

## How it showed

One of nine effects that never throw ended as `effect_failed`.

## Cause

The want of room was reported as the effect's own violation.

## Fix

It is reported as not run. So is a process that was killed from outside.

## Cost

The effect starts again, up to a minute after there is room.

## Tests

`ScriptOutcomesTest`.
