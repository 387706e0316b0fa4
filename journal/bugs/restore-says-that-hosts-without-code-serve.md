# A restore says that hosts without code serve

It was found by reading.

## How it showed

`restore` printed "The cluster serves" and exited with 0, while every host refused the backup's code.

## Cause

It waited only until the map named hosts.

## Fix

It waits until each shard has a host that is ready, and fails if a shard's hosts cannot run the code.

## Cost

The command ends a few seconds later.

## Test

`RefusedCodeTest`.
