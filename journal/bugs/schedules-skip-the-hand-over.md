# The schedules no longer played a node's hand-over on SIGTERM

It was found by reading, while [the early stop](early-stop-exits-with-143.md) was moved.

## How it showed

It did not show. Every schedule passed, but a simulated node that got SIGTERM ended at once, as if it had crashed.

## Cause

A starting node adds a shutdown hook that exits at once, and removes it when it has started. The schedules gave each simulated process its own hooks, but knew only how to add one.

## Fix

They remove hooks too. They also count the hand-overs, as the rare path `node-stopped-in-order`.

## Cost

None. The server itself was not affected.

## Tests

`SchedulesTest.withinTheFaultModelEveryCheckPasses` demands that path.
