# Long restore of one object gives up

The tester of the operator's tools suspected it, by reading.

## How it showed

In the simulation, the command's question got no answer before the whole copy was done. With a copy of over 45 s, the command fails although nothing is wrong.

## Cause

The question waited behind the copy like any other call.

## Fix

The host answers a question that has waited for a second as soon as further pieces are durable. So the command's patience counts from the last progress.

## Cost

The copy pauses for one round trip each second, unless other calls wait.

## Test

`ObjectRestoreTest`.
